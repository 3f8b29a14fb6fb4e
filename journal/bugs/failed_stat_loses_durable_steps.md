# failed_stat_loses_durable_steps

**Found by** a model, following up other testers' suspicions.

**How it showed.** `stat` of spill files failed for a moment as nodes started, and durable steps read as `data_lost` until the next restart.

**Cause.** A listing left out every entry whose size it could not get, and what is not listed counts as proven gone.

**Fix.** Any error but "no such file" fails the listing, which is tried again.

**Test.** `test_failed_stat_loses_durable_steps`.

**Cost.** None.
