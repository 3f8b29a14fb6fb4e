# run_that_raised_refuses_its_restart

**Found by** a model, testing the clients.

**How it showed.** A named run died of an exception. A rank of its restart got the final `conflict`.

**Cause.** A dropped writer counted as a death only once its own rank was opened again.

**Fix.** A run has died if none of its writers runs, and one of them never ended.

**Cost.** None.

**Test.** `test_run_that_raised_refuses_its_restart`.
