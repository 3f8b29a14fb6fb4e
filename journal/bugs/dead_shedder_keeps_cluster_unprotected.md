# dead_shedder_keeps_cluster_unprotected

**Found by** a model, testing the store.

**How it showed.** A node died while the others took over its failed flash. Everything was rebuilt, but the cluster stayed unprotected.

**Cause.** Only a node itself ends its shedding, and while any node shed, every audit planned another sweep.

**Fix.** A shedder that has nothing of a step left calls for no sweep.

**Test.** `test_dead_shedder_keeps_cluster_unprotected`.

**Cost.** None.
