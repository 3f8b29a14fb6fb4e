# durable_while_idle_nodes_disk_is_gone

**Found by** a model, checking its record of calls against the promises.

**How it showed.** A running node lost its state device, and steps of which it had no part stayed durable. A reboot that lost one more disk then cost
every step.

**Cause.** The ledger learns that a node has no disk only when that joins.

**Fix.** The status also asks what a salvage would say without the nodes that report trouble with a folder.

**Test.** `test_durable_while_idle_nodes_disk_is_gone`.

**Cost.** A node whose trouble is only with its flash folder counts too, so steps may be called not durable until that is mended.
