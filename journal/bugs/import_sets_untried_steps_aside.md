# import_sets_untried_steps_aside

**Found by** a model, testing the core.

**How it showed.** After an accepted loss and an import, workers with `max_deliveries=1` got none of the backlog, which was set aside.

**Cause.** A delivery that is only supposed is stored in `Claim::earlier`, and counts towards the limit.

**Fix.** **Open.** Nothing was tried.

**Test.** `test_import_sets_untried_steps_aside`, which is expected to fail.

**Cost.** None.
