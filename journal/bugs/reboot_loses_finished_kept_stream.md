# reboot_loses_finished_kept_stream

**Found by** a model, testing the core.

**How it showed.** After a reboot, a closed stream whose steps had all been released gave `data_lost`, and refused the next writer.

**Cause.** The step that `keep_newest` kept for observers counted as a loss for all.

**Fix.** A salvage frees a step that all its groups have released. The stream remembers it, so that an observer who has not seen it still gets
`data_lost`.

**Test.** `test_reboot_loses_finished_kept_stream`.

**Cost.** None.
