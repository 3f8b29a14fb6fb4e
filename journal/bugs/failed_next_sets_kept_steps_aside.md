# failed_next_sets_kept_steps_aside

**Found by** a model, testing the core.

**How it showed.** After a reboot, each `next` of a worker that ended with `unavailable` set aside a step that it had never had.

**Cause.** As in [import_sets_untried_steps_aside](import_sets_untried_steps_aside.md).

**Fix.** **Open.** Nothing was tried.

**Test.** `test_failed_next_sets_kept_steps_aside`, which is expected to fail.

**Cost.** None.
