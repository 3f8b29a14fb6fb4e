# adios2_holes_overwrite_readers_marks

**Found by** a model, testing the connectors.

**How it showed.** A reader that presets its memory to a mark found zeros where nobody had put.

**Cause.** The plugin's arrays have the fill value 0, which a get writes into holes.

**Fix.** If the step has holes, which its `expected_bytes` shows, a get of a global array asks only for what lies
between them.

**Test.** `test_adios2_holes_overwrite_readers_marks`.

**Cost.** Such a step takes one more call for each array that is read. A reader that relied on the zeros must set them
itself, as with BP5.
