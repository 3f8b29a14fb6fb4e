# restored_cluster_ignores_later_client

**Found by** a model, checking its record of calls against the promises.

**How it showed.** A client that had seen later steps did not put a restored cluster in doubt, if the hosts had rebooted since the backup.

**Cause.** Only a node was believed about a later era, since a client may be of another founding, or have seen a salvage that reached no disk.

**Fix.** A client is believed if its era was on disk, and is within 64 salvages of the ledger's.

**Test.** `test_restored_cluster_ignores_later_client`.

**Cost.** A client of an unrelated founding of the same cluster file passes for one about once in 8,000, which gives a false `data_lost`.
