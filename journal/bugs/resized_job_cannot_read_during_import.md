# resized_job_cannot_read_during_import

**Fixed.** **Found by** a model, testing release 0.6.0.

**How it showed.** The model had declared 2 ranks for steps 0 to 15, and 3 for the rest. A job of 3 that ran beside their import got `conflict` until step 16
had come, for which there was no room.

**Cause.** `PresentRanks` took the group's size from the newest step in the cluster, which during an import is an old one.

**Fix.** While steps are still to come, the size is the record's. A reader of that size that meets an imported step of another is told to resume, which deals
the step to its job. So it need not open a new reader for each.

**Test.** `test_resized_job_cannot_read_during_import`, now with one reader for each rank, and no retries.

**Cost.** A command for each such step.
