# adios2_exit_with_error_ends_stream

**Found by** a model, reading the code.

**How it showed.** A model with `EndOfStream=Exit` called `exit(1)`, and its readers got a clean end.

**Cause.** `atexit` does not see the exit code.

**Fix.** `on_exit` does, and only 0 ends the stream.

**Test.** `test_adios2_exit_with_error_ends_stream`.

**Cost.** None.
