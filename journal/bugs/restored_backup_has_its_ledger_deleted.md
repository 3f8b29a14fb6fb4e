# restored_backup_has_its_ledger_deleted

**Found by** a model, testing folders and mounts.

**How it showed.** Nodes deleted a ledger that had been restored as the manual says, and stayed down.

**Cause.** A note said that its founding had once ended empty, and a node removed any ledger of such a founding without looking into it.

**Fix.** A node asks the ledger itself whether it holds anything, and even an empty one is only set aside. A note whose founding is no longer noted
changes nothing.

**Test.** `test_restored_backup_has_its_ledger_deleted`.

**Cost.** None.
