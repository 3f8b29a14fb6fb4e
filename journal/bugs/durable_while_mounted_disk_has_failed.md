# durable_while_mounted_disk_has_failed

**Found by** a model, testing the fix of [durable_while_idle_nodes_disk_is_gone](durable_while_idle_nodes_disk_is_gone.md).

**How it showed.** One node's state disk failed every read and write, and stayed mounted. Its fragments went to other nodes, and `status` called those
steps durable again. A reboot with one more lost disk then left only the choice to give up every step.

**Cause.** The status asked only whether each folder's path still led to it.

**Fix.** A node also reports that its last write of the ledger's copy failed, or that the copy is damaged. Its disk then counts as absent, and the
status names it. It tries again each second.

**Test.** `test_durable_while_mounted_disk_has_failed`.

**Cost.** A node with no vote notices only at its next write or reading back, within about 6 s. A disk that hangs fails no write, and is not counted.
