# import_sets_untried_steps_aside

**Fixed.** **Found by** a model, testing the core.

**How it showed.** After an accepted loss and an import, workers with `max_deliveries=1` got none of the backlog, which was set aside.

**Cause.** A delivery that was only supposed was stored in `Claim::earlier`, and counted towards the limit.

**Fix.** A claim says when none of its earlier deliveries is known, and such a step is set aside only after a worker has had it. An export carries that
mark, or the next import would have made the supposed delivery a known one. It still counts in `delivery`, and so towards a higher limit, since the
manual and `sluice work` go by that number.

**Test.** `test_import_sets_untried_steps_aside`, also through a second export.

**Cost.** None.
