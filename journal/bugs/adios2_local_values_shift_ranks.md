# adios2_local_values_shift_ranks

**Found by** a model, testing the clients and connectors.

**How it showed.** When rank 1 skipped a local value, readers found rank 2's value at its place.

**Cause.** Local values were laid end to end, as the blocks of a local array are.

**Fix.** The row has a place for each rank. A block selection goes by rank too, as BP5's does, and is refused for a rank
that put nothing. Shorter rows that an earlier release has put read as before.

**Test.** `test_adios2_local_values_shift_ranks` and `test_a_local_values_block_is_its_rank`.

**Cost.** A reader with 0.4.0's plugin misplaces the blocks of such a row, so upgrade it with the writer.
