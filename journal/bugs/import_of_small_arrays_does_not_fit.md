# import_of_small_arrays_does_not_fit

**Found by** a model, testing export.

**How it showed.** Of 54 steps with 1,000 arrays of 1 KiB, an equal cluster took back 41.

**Cause.** An import's put had at most 64 chunks. Such small puts are striped narrowly, at 2 bytes a byte and not 1.17.

**Fix.** An import's put takes up to 4,096 chunks. An export keeps 64, since each of its files costs a sync.

**Test.** `test_import_of_small_arrays_does_not_fit`.

**Cost.** One thread reads all of such a step's files.
