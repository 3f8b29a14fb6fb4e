# monitor_blocks_late_import

**Found by** a model, testing the operator's tools.

**How it showed.** A late import was refused for a freed step that only an exported monitor might have taken.

**Cause.** The guard counted every subscriber.

**Fix.** One with a `max_lag` may skip any step, and does not count. One with only `arrays` still does, since nothing
says which arrays a freed step had.

**Test.** `test_monitor_blocks_late_import`.

**Cost.** The monitor is not told that it skipped that step.
