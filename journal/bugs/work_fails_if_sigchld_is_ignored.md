# work_fails_if_sigchld_is_ignored

**Found by** a model, working through reports about other tools.

**How it showed.** It failed after a good command, and released nothing.

**Cause.** The disposition is inherited, and `waitpid` then fails.

**Fix.** The command resets it as it starts.

**Test.** `test_work_fails_if_sigchld_is_ignored`.

**Cost.** None.
