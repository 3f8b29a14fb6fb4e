# adios2_valid_range_enters_mean

**Found by** a model, testing the clients.

**How it showed.** An archive averaged the values above an ADIOS2 variable's `valid_max` as data.

**Cause.** The plugin did not declare the valid range with the array.

**Fix.** It does.

**Test.** `test_adios2_valid_range_enters_mean`.

**Cost.** None.
