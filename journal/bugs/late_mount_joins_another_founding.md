# late_mount_joins_another_founding

**Found by** a model, testing folders and mounts.

**How it showed.** A node whose state device was late joined the cluster of another founding, and deleted its spill files.

**Cause.** Peers vetted each other by their ledgers' foundings, and this node had no ledger.

**Fix.** A node that has fragments but lacks its device speaks for the founding in its note. One without fragments has nothing to lose, and must stay
free to take part in a founding anew.

**Test.** `test_late_mount_joins_another_founding`.

**Cost.** None.
