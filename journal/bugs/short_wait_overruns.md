# short_wait_overruns

**Found by** a model, testing the command line.

**How it showed.** With no node answering, `sluice release --wait 10ms` took 2.01 s. A call may end up to 1 s after its timeout.

**Cause.** Connecting, and the calls that were thought worth finishing, had at least 2 s.

**Fix.** That floor is 1 s. One deadline for the whole command was the note's idea, and was not built: a command's later calls, such as its seal, would then get no time at all after a slow first one. So a node that answers at the last moment and then falls silent can still add 0.8 s.

**Test.** `test_short_wait_overruns` in tests/bugs/deleting.

**Cost.** With a `--wait` under 1 s, a very busy cluster gives 75 sooner.
