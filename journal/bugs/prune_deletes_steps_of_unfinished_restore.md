# prune_deletes_steps_of_unfinished_restore

**Found by** a model, testing the operator's tools.

**How it showed.** A restore was interrupted. The regular `export` and `prune` then deleted the only copy of the steps
that it had yet to bring.

**Cause.** The export marks steps as rewound by any rewind, and `prune` spared only those with a receipt.

**Fix.** It also spares a step that only restores have rewound, until a writer replaces it.

**Test.** `test_prune_deletes_steps_of_unfinished_restore`.

**Cost.** None.
