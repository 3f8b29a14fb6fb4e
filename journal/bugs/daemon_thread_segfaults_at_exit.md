# daemon_thread_segfaults_at_exit

**Found by** a model, trying other projects' bug reports on Sluice.

**How it showed.** A Python program that ended while a daemon thread was in a put or a get died of SIGSEGV, in 24 of 40 runs.

**Cause.** An exiting interpreter ends a thread that asks for the GIL by unwinding its stack. The extension's frames then dropped their references without the GIL.

**Fix.** Such a thread sleeps until the process has ended, as it does from Python 3.14. That holds where the extension takes the GIL back, and where it calls Python code, which may let go of it: converting a declaration, a status or an array with no buffer. An error is now raised without running Python code at all, so a signal's handler cannot replace a `RewoundError` that is being made. A caller's own `__index__` or `__float__` is not covered.

**Test.** `test_daemon_thread_segfaults_at_exit`, and `test_raising_an_error_runs_no_code_in_which_a_signal_could_replace_it`.

**Cost.** None.
