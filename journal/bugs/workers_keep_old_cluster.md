# workers_keep_old_cluster

**Found by** a model, testing the connectors.

**How it showed.** Workers that had read from one cluster could not read from the next one in the same folder.

**Cause.** They kept one client for each path, and a client never turns to another cluster.

**Fix.** A pickled variable names its cluster's id, which is part of that key. The founding's id would have cost every rank a `status` as it connects, and is not what a client holds to.

**Test.** `test_workers_keep_old_cluster`.

**Cost.** None.
