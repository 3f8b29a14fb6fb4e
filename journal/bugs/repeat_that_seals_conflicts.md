# repeat_that_seals_conflicts

**Found by** a model, testing 0.6.0.

**How it showed.** It got `conflict`.

**Cause.** The ledger asked whether the run might add its seal before it counted the box.

**Fix.** It counts what a commit repeats first.

**Test.** `test_repeat_that_seals_conflicts`.

**Cost.** None.
