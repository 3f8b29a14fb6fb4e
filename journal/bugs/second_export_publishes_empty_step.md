# second_export_publishes_empty_step

**Found by** a model, testing the operator's tools.

**How it showed.** Three hosts ran `sluice export` to one folder with no `--part`, on mounts whose locks stay within a host. In 5 of 104 runs, one
exited with 0 although a step in the folder had no chunks. If two exported different streams, both exited with 0, and the import brought only one.

**Cause.** The exports shared a draft. Once one had renamed it, the other's `WriteRecords` made it anew, and `Publish` set the sound step aside for
that. Each also wrote the whole index, as it had read it at its start.

**Fix.** Whoever takes the lock writes a random mark into its file. An export or prune that finds another's mark there exits with 75, so the last to
start does the work. It looks before it publishes a step, and writes the index behind a [fence](../../src/archive/fence.h). A draft is published only
if its chunks are there. To let the first go on instead, the second would have to tell a killed export from a paused one.

**Test.** `test_second_export_publishes_empty_step` and `test_second_export_drops_other_stream`.

**Cost.** A look at each chunk's name, and a read of the mark for each step. On such a file system, a later export stops an earlier one instead of
waiting for it.
