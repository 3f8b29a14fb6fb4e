# adios2_python_crash_ends_stream

**Found by** a model, testing ADIOS2's Python interface.

**How it showed.** A Python model with `EndOfStream=Exit` died of an exception after two of five outputs, and exited with 1. Its reader got a clean
end.

**Cause.** mpi4py calls `MPI_Finalize` as the interpreter ends, which is before `exit`. So the plugin's hook ended the stream before [its exit
handler](adios2_finalize_in_failing_exit_ends_stream.md) had seen the code.

**Fix.** The hook asked Python whether it was ending, and then left the stream to the exit handler. Now it does so
[for any program](adios2_failure_after_finalize_ends_stream.md) whose ranks all write.

**Test.** `test_adios2_python_crash_ends_stream`.

**Cost.** None.
