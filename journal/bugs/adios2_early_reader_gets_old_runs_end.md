# adios2_early_reader_gets_old_runs_end

**Found by** a model, following up leads.

**How it showed.** In a stream's second run, the model needed longer than `OpenTimeoutSecs` to start. Its reader ended
cleanly with no step.

**Cause.** Once the writer was overdue, the reader returned the earlier run's end.

**Fix.** A reader that has had no step, and has never seen the stream open, throws and says that no writer came. A
stream that has no steps at all still ends normally.

**Test.** `test_adios2_early_reader_gets_old_runs_end` and `test_a_run_without_steps_ends_its_reader`.

**Cost.** A reader that is started again after it has finished its stream gets that error too, since the two cases look
alike.
