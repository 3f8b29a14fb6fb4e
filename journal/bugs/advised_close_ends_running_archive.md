# advised_close_ends_running_archive

**Found by** a model, testing restores.

**How it showed.** A step was lost that the archive had saved and the analysis had not read, and the model was stopped by SIGTERM. The restore was
refused, and advised `sluice close`, with `--keep-open` "if the model is to go on". The close gave the running archive the stream's end, so it exited
with 0. The model went on, and its later steps waited for an archive that was gone. Nothing is lost, but any consumer that is up to date takes the run
for finished.

**Cause.** The fix of `killed_model_blocks_restore` uses a close to say that the writers are dead, and a close also tells the consumers that no step
will follow.

**Fix.** The restore asks the leader whether any writer still runs, and its rewind fences the silent ones. It needs no close. See
[The fate of each step](../fates-of-steps.md#a-restore-and-its-writers).

**Tests.** `test_advised_close_ends_running_archive`, and `test_only_a_restore_that_rewinds_fences_a_paused_model`.
