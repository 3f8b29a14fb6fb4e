# failed_next_sets_kept_steps_aside

**Fixed.** **Found by** a model, testing the core.

**How it showed.** After a reboot, each `next` of a worker that ended with `unavailable` set aside a step that it had never had.

**Cause.** The failed open left a claim, with the delivery that a salvage only supposes.

**Fix.** As for [import_sets_untried_steps_aside](import_sets_untried_steps_aside.md).

**Test.** `test_failed_next_sets_kept_steps_aside`.

**Cost.** None.
