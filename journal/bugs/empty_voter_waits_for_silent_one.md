# empty_voter_waits_for_silent_one

**Open.** With no leader, one voter back empty and another silent, calls wait for the silent one. It may hold the only record of an acknowledged entry.
[What no survivor knows](../what-no-survivor-knows.md#one-voter-empty-and-one-silent) has the argument.

**Test.** `test_empty_voter_waits_for_silent_one`, which is expected to fail.
