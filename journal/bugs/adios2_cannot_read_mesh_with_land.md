# adios2_cannot_read_mesh_with_land

**Found by** a model, testing the connectors.

**How it showed.** A `Get` of an array with over 262,144 runs between its holes threw at every run.

**Cause.** All runs went into one call.

**Fix.** They go into as many calls as they need.

**Test.** `test_adios2_cannot_read_mesh_with_land`.

**Cost.** None.
