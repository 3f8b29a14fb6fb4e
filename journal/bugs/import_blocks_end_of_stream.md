# import_blocks_end_of_stream

**Found by** a model, reproducing suspected hangs.

**How it showed.** A model of one rank closed after an import, and the stream never ended.

**Cause.** The stream waited for the importer's three ranks.

**Fix.** The importer holds no leases, and the stream takes the step's own number of participants.

**Test.** `test_import_blocks_end_of_stream` in tests/bugs/export.

**Cost.** None.
