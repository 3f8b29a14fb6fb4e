# import_forgets_group

**Found by** a model, testing backup and upgrade.

**How it showed.** A group that had released all its steps got `invalid_argument` for the end of the stream.

**Cause.** The new cluster knew only the groups of the imported steps.

**Fix.** The record has the groups and the retirements. A dormant stream's is saved only if it is named, since the ledger has only its name's hash.

**Test.** `test_a_move_changes_no_answer` in tests/bugs/export, whose steps name different groups.

**Cost.** None.
