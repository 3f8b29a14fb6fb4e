# An import stalled at a stream's larger step

**Found by:** a model, testing the fixes to import. Release 0.2.0 did not have it.

**How it showed:** Two streams were imported side by side, to a consumer that read one after the other. The first had 24 steps of 1 MiB and then one
of 24 MiB, which never got room.

**Cause:** The importer knew each stream's largest step, but the ledger kept room for the size last declared, and the other stream's backlog took the
rest.

**Fix:** Each step's import says how large the stream's later steps get, and the stream's claim goes by that until the next declaration.

**Test:** `test_import_stalls_at_larger_step` in `tests/bugs/export/test_streams_side_by_side.py`.

**Cost:** Other streams' backlogs are shorter until the large step is in.
