# private_shm_counts_as_reboot

**Found by** a model, by reading, and shown by another.

**How it shows.** Three nodes were stopped, and started where their memory folder was covered, as in a container with a `/dev/shm` of its own. They
salvaged the ledger, and gave up the step in memory. It stayed lost when they were started on their true memory again. With one such node nothing was
lost.

**Cause.** A node records no mount for its memory, and takes an absent arena for a reboot.

**Fix.** A node records the boot and the file system of the memory that it serves from. With the same boot and another file system, it tells a salvage
so, and that waits. See [what proves a reboot](../proof-of-a-reboot.md).

**Test.** `test_private_shm_counts_as_reboot` and its neighbours in `test_containers.py`, and `UnseenMemoryTest`.

**Cost.** If most containers are killed and really lose their memory, the cluster now needs `--accept-loss-after`, or an operator. Nodes with no vote
[needed a fix of their own](unseen_memory_is_called_lost.md).
