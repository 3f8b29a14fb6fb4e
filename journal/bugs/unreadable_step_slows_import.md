# unreadable_step_slows_import

**Found by** a model, testing the fix of [import_passes_unreadable_steps](import_passes_unreadable_steps.md), which caused it.

**How it showed.** With one step on missing nodes, another stream of the import took 42 s in place of 0.2.

**Cause.** The failed read was retryable, so it had its whole wait again between any two moves of the others.

**Fix.** It is a gap after its first wait.

**Test.** `test_import_passes_unreadable_steps` demands the report of a gap.

**Cost.** None.
