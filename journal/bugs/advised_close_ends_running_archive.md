# advised_close_ends_running_archive

**Open.** **Found by** a model, testing restores.

**How it showed.** A step was lost that the archive had saved and the analysis had not read, and the model was stopped by SIGTERM. The restore was
refused, and advised `sluice close`, with `--keep-open` "if the model is to go on". The close gave the running archive the stream's end, so it exited
with 0. The model went on, and its later steps waited for an archive that was gone. Nothing is lost, but any consumer that is up to date takes the run
for finished.

**Cause.** The fix of `killed_model_blocks_restore` uses a close to say that the writers are dead, and a close also tells the consumers that no step
will follow.

**What was done.** The message and the manual now say to start those consumers again. Waiting for the fill timeout ends nobody. A way to call the
writers dead without a close was not built.

**Test.** `test_advised_close_ends_running_archive`, which is expected to fail.
