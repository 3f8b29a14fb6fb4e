# run_that_raised_refuses_its_restart

**Found by** a model, testing the clients.

**How it showed.** A named run died of an exception. A rank of its restart got the final `conflict`.

**Cause.** A dropped writer counted as a death only once its own rank was opened again.

**Fix.** A run has died if none of its writers runs, and one of them never ended.

**Cost.** None.

**Test.** `test_run_that_raised_refuses_its_restart`.

**Later.** Since 0.6.0, [a run is named, and not guessed](../named-writers.md), and this fix is gone with the guess that needed it. The test remains, under the new rules.
