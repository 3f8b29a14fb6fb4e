# empty_voter_waits_for_silent_one

With no leader, one voter back empty and another silent, calls wait for the silent one. It may hold the only record of an acknowledged entry.
[What no survivor knows](../what-no-survivor-knows.md#one-voter-empty-and-one-silent) has the argument.

**Fix.** Waiting is right, so it stays the default. `sluice recover --accept-loss` [ends it](../missing-disks.md#what-an-accepted-loss-does) by a salvage without the silent voter, which keeps the steps on flash.
Refounding from the logs that are left would keep those in memory too, but the silent one may have had their release.

**Tests.** `test_empty_voter_waits_for_silent_one` and `AcceptedLossTest.ItEndsTheWaitOfAnEmptyVoterForASilentOne`.
