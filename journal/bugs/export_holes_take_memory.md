# export_holes_take_memory

**Found by** a model, testing export.

**How it showed.** A step of 10 MiB, put through a flat list of half its cells, took 915 MiB to export and 559 MiB to import, with one thread.

**Cause.** Each run of cells became a box, twice, and then a JSON array: about 700 bytes a run.

**Fix.** Runs are [kept packed](../holes-in-exports.md), at about 2 bytes each, and only one of the step's lists is unpacked at a time.

**Test.** `test_export_holes_take_memory`.

**Cost.** An array with many holes has more and smaller files. Importing such a step from an export of 0.2.0 takes the memory that it did.
