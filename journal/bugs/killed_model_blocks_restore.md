# killed_model_blocks_restore

**Found by** a model, testing the operator's tools.

**How it showed.** Two hosts rebooted, and a step was lost. The model was stopped by SIGTERM, as the manual asks. `sluice import --restore` then
exited with 6, and said "it has a writer: stop the model". It did so after `sluice close` too. Only a rewind by hand helped, which the manual warns
against.

**Cause.** A killed writer counts as live until its fill timeout is over, even in a closed stream.

**Fix.** A restore does not wait for the writers of a stream that was closed when it began, and its refusal says so. The rewind still discards no put
that the folder lacks. To take a silent writer for dead sooner would stop a model that is only paused.

**Test.** `test_killed_model_blocks_restore`.

**Cost.** The operator had to close the stream, which [ended running consumers](advised_close_ends_running_archive.md). A restore now fences silent writers itself.
