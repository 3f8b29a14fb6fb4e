# adios2_max_is_narrowed_mark

**Found by** a model, reading the code.

**How it showed.** For a convertible float16 array with the mark 1e20, `Max` was 65504 while a get gave 1e20.

**Cause.** Statistics describe stored values, and a get widens marks back.

**Fix.** The extremes go through the same conversion as a get.

**Test.** `test_adios2_max_is_narrowed_mark`.

**Cost.** None.
