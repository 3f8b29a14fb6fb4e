# private_shm_counts_as_reboot

**Open.** The loss is reported, and durable steps stay.

**Found by** a model, by reading, and shown by another.

**How it shows.** Three nodes were stopped, and started where their memory folder was covered, as in a container with a `/dev/shm` of its own. They
salvaged the ledger, and gave up the step in memory. It stayed lost when they were started on their true memory again. With one such node nothing was
lost.

**Cause.** A node records no mount for its memory, and takes an absent arena for a reboot.

**What would fix it.** It could wait if the boot is the same and the mount another. But a container that restarts with a new `/dev/shm` looks the
same, has really lost its memory, and must start with no operator. Nothing was built.

**Test.** `test_private_shm_counts_as_reboot`, which is expected to fail.
