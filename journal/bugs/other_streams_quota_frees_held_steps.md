# other_streams_quota_frees_held_steps

**Found by** a model, testing the fixes.

**How it showed.** Another stream waited at its quota, and an archive with a mistyped `--every` freed its held steps.

**Cause.** They yielded to any wait, even one that their room could not end.

**Fix.** In other streams, only a wait for memory or for the ledger counts.

**Test.** `test_other_streams_quota_frees_held_steps`.

**Cost.** None.
