# adios2_python_crash_ends_stream

**Found by** a model, testing ADIOS2's Python interface.

**How it showed.** A Python model with `EndOfStream=Exit` died of an exception after two of five outputs, and exited with 1. Its reader got a clean
end.

**Cause.** mpi4py calls `MPI_Finalize` as the interpreter ends, which is before `exit`. So the plugin's hook ended the stream before [its exit
handler](adios2_finalize_in_failing_exit_ends_stream.md) had seen the code.

**Fix.** The hook asks Python, if the process has one, whether it is ending. If so it leaves the stream to the exit handler, unless a reader in the
same job could be waiting for that end. None can if all ranks write and `EndOfStream` is `Exit`. Any other stream is still under [the limit for a
failure after `MPI_Finalize`](../when-an-adios2-stream-ends.md#a-failure-after-mpi_finalize).

**Test.** `test_stream_of_ending_python_awaits_exit_code`, with a stand-in. `test_adios2_python_crash_ends_stream` uses mpi4py itself.

**Cost.** None.
