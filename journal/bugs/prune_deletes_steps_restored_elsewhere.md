# prune_deletes_steps_restored_elsewhere

**Fixed. It lost data.**

**Found by** a model, testing export.

**How it shows.** Rewound steps were restored into the next job's cluster. A prune deleted their backup.

**Cause.** Only the receipts of the exported cluster counted. An index that was made anew also forgot the steps in `.rewound`, which the next prune deleted.

**Fix.** Any other cluster's receipt spares a step. An export makes no new index for a stream that has steps in `.rewound`.

**The price.** The folder cannot learn that the other cluster is done, so the user deletes such a step.

**Tests.** `tests/bugs/backup/test_prune_deletes_steps_restored_elsewhere.py`.
