# adios2_fill_values_enter_the_mean

**Found by** a model, testing the archive. `adios2_fill_value_enters_mean` is the same bug.

**How it showed.** With `ice/_FillValue` at -999, the archived mean of 2 and a missing value was -498.5. No variable had
its units or scaling either.

**Cause.** The plugin declared a variable's marks only if it rounded the array. Every other attribute lay in its own
header, which only it can read.

**Fix.** The plugin always declares the seven attributes by which readers decode an array, from the list that the
archive uses. Declaring every attribute could pass the ledger's limit of 1 MiB.

**Test.** `test_adios2_fill_values_enter_the_mean` and `test_an_array_has_its_variables_decoding_attributes`.

**Cost.** Some folders that were begun without those attributes
[must be continued in another](adios2_archive_of_0_4_cannot_go_on.md).
