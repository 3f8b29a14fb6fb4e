# restart_adds_fixed_arrays_singly

**Found by** a test of drafts together with fixed arrays and restarts. **It is open**.

**How it showed.** A rank added its grid, array by array, to its first step. Restarted at a later step that it had sealed, it did so again, and got
`conflict`. Nothing was lost or wrong. With all fixed arrays in one add, or with the same adds in every step, the repeat succeeded.

**Cause.** A repeat is judged put by put. The first time, the writer brought all the fixed arrays in the seal, which is one put.

**Fix.** None. A draft could leave every fixed array to its seal, so that all steps have them in one put. But the writer tells which pieces still
belong to a rank by the steps that were given them, so it would need another mark for that.

**Test.** `test_restart_adds_fixed_arrays_singly`.

**Cost.** None.
