# imports_raise_quota_without_bound

**Found by** a model, testing the fixes to backups.

**How it showed.** In a chain of jobs on three and six nodes in turn, a quota grew with every round.

**Cause.** An import raised a quota for more parity, and did not lower it for less. The next export then saved it as if
it had been set for the wider stripe.

**Fix.** The ledger notes what an imported quota allows for, until someone changes it, and the export saves that.
Lowering was rejected: the estimate is of a stripe that lacks a node, so a lowered quota could hold fewer steps than
before.

**Test.** `test_imports_raise_quota_without_bound` and `test_quota_that_is_set_anew_is_raised_again`.

**Cost.** A number for each quota, in the ledger and the index.
