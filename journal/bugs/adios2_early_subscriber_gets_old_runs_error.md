# adios2_early_subscriber_gets_old_runs_error

**Found by** a model, testing the clients.

**How it showed.** An ADIOS2 subscriber that started before the next run threw at once, if the last run had none of its
arrays.

**Cause.** Such a run now ends with `no_such_array`, which the plugin did not count among the answers of an ended run.

**Fix.** It counts, so the reader waits for a writer.

**Test.** `test_adios2_early_subscriber_gets_old_runs_error`.

**Cost.** A mistyped name is reported only after `OpenTimeoutSecs`, if the run has ended by then.
