# adios2_finalize_in_failing_exit_ends_stream

**Found by** a model, reading the fix of `adios2_exit_with_error_ends_stream`.

**How it showed.** A model that calls `MPI_Finalize` from `atexit` exited with 1, and the readers of its held stream got
a clean end.

**Cause.** The plugin's exit handler left the stream alone, and its hook in `MPI_Finalize` then ended it.

**Fix.** The handler notes the failure, and the hook heeds that.

**Test.** `test_adios2_finalize_in_failing_exit_ends_stream`.

**Cost.** None.
