# failed_import_fails_later_exports

**Found by** a model, testing import.

**How it showed.** Another run's folder was imported by mistake, and the import stopped at its first step. Until the model had passed that folder's
last step, each export exited with 1, and said that an import had steps still to bring.

**Cause.** An import notes what it owes before it meets the conflict.

**Fix.** If the stream has already used the export's first number, the debt is noted only with a step that is accepted. Otherwise it still comes with
the record, so that an import which dies before its first step is not forgotten.

**Cost.** The right folder meets the same conflict if its model has started too early. Then only the import says so, and later exports do not.

**Tests.** `test_failed_import_fails_later_exports`, and `test_import_that_is_cut_short_in_a_used_stream_fails_later_exports`.
