# missing_index_orphans_stream

**Found by** a model, testing the fixes to export.

**How it showed.** An export's `.sluice.json` was deleted, and a cluster that lacked one of its streams exported to the folder. That exited with 0, and wrote an index
without the stream, so an import passed over its steps in silence.

**Cause.** With no index, the export looked for saved steps only under the streams that it was saving.

**Fix.** It looks under every other entry too, and refuses as it does for a damaged index. Only a step's own record counts, so a folder with a user's files is still accepted.

**Test.** `test_missing_index_orphans_stream`.

**Cost.** Such an export saves nothing, and needs another folder.
