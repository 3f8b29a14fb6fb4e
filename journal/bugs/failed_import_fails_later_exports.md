# failed_import_fails_later_exports

**Open.** It is a false alarm. The export saves every step all the same.

**Found by** a model, testing import.

**How it shows.** Another run's folder was imported by mistake, and the import stopped at its first step. Until the model had passed that folder's
last step, each export exited with 1, and said that an import had steps still to bring.

**Cause.** An import notes what it owes before it meets the conflict.

**Why it stays.** The right folder meets the same conflict if its model has started too early, and the export's warning then keeps the only copy of
its steps from being deleted. A command to call an import off would tell the two apart, and was not built.

**Test.** `test_failed_import_fails_later_exports`, which is expected to fail.
