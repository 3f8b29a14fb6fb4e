# discard_on_exit_of_other_run_succeeds

**Found by** a model, testing release 0.4.0 on unusual sites.

**How it showed.** `discard-on-exit` with the wrong run or folder did nothing, and exited with 0.

**Cause.** Never having seen its node counted as success.

**Fix.** It fails, and names the run that it saw.

**Test.** `test_discard_on_exit_of_other_run_succeeds`.

**Cost.** It also fails if its job ends before the node has started.
