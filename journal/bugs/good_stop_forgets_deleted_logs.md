# good_stop_forgets_deleted_logs

**Found by** a model, testing the fixes to recovery.

**How it showed.** A cleaner deleted an idle cluster's logs and spared its open arenas. An orderly restart then lost the steps in memory.

**Cause.** Only the next entry showed that a log was gone.

**Fix.** A voter looks for its log about every second, and every node does as it stops.

**Test.** `test_good_stop_forgets_deleted_logs`.

**Cost.** One `open` a second on each voter.
