# cancelled_jobs_rewind_voids_export

**Found by** a model, testing the operator's tools.

**How it showed.** After a cancelled job's mistaken rewind, the next job's archive released good imported steps unsaved.

**Cause.** Any rewind voided the export from there on for good.

**Fix.** It does so only if the folder has a step in the place of those.

**Test.** `test_cancelled_jobs_rewind_voids_export`.

**Cost.** None.
