# reused_folder_repeats_dormant_steps

**Found by** a model, testing the operator's tools.

**How it showed.** An ensemble's second job imported a folder, and exported to the same one at its end. That is a slip, which the export should
refuse. It exited with 0, and so did the third job's import, whose analysis then got steps again that it had released in the second job.

**Cause.** The imported members had gone dormant. `SaveDormant` saves those by hash, and only named streams passed `CheckUnclaimed`. So the index had
both the first cluster's stream and the second's record of it, and the import took the first.

**Fix.** A dormant stream is refused like any other if the folder has its name from another cluster, whether by name or by hash. The export saves the
rest, and exits with 1.

**Test.** `test_reused_folder_repeats_dormant_steps`.

**Cost.** None.
