# gap_calls_future_steps_lost

**Found by** a model, testing the fixes to recovery.

**How it showed.** A closed stream was imported without its last step. A reader that waited for the next job's first step got `data_lost`.

**Cause.** `WasLost` takes every unused number below a loss's `resumed_at` for lost, even if the loss `is_of_gaps`. After a close, that is every number.

**Fix.** A loss of gaps covers only the steps that are listed as gaps.

**Test.** `test_gap_calls_future_steps_lost`.

**Cost.** None.
