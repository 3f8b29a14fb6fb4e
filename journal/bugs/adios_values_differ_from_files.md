# adios_values_differ_from_files

**Found by** a model, testing the clients.

**How it showed.** A local value that a rank put twice was listed twice, where BP5 keeps the last. `Min` and `Max` of a global value counted the values of other ranks, which are dropped.

**Cause.** Only a global value's put replaced the earlier one, and its extremes were gathered like an array's.

**Fix.** The last put of any value counts, and a reader takes a global value's extremes from the value. For a NaN that is NaN, where BP5's `Max` is the lowest number.

**Test.** `test_adios_values_differ_from_files`, against BP5.

**Cost.** None.
