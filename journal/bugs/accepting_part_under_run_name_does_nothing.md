# accepting_part_under_run_name_does_nothing

**Found by** a model, testing the clients.

**How it showed.** The empty `sluice put` that accepts a rank's part exited with 0 and did nothing, if `$SLUICE_RUN` was set.

**Cause.** A named seal was taken only for that run's repeat of the seal.

**Fix.** It accepts the part too. If some put of the step has differed, it is refused instead, since it may be the last command of a second copy's script.

**Cost.** None.

**Test.** `test_accepting_part_under_run_name_does_nothing`.
