# full_stderr_aborts_command

**Found by** a model, testing the shell commands.

**How it showed.** With standard error full or closed, a command died of SIGABRT in place of its exit code, even after a get that had succeeded.

**Cause.** `fmt::print` throws if it cannot write, and the handler printed again.

**Fix.** Messages go through one function that ignores a failure to write.

**Test.** `test_full_stderr_aborts_command`.

**Cost.** None.
