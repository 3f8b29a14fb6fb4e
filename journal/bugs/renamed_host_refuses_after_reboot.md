# renamed_host_refuses_after_reboot

**Open.** Nothing is lost: `--discard` starts the nodes, and every durable step was then read.

**Found by** a model, testing folders.

**How it shows.** Hosts reboot under new names. Their nodes say that they have their memory on the old ones, and do not start. If their state
devices are late too, they first make folders beneath the mount points. The cluster still waits for the true folders, and takes no put.

**Cause.** With its memory gone, nothing tells a renamed host from another that sees the same folder, whose start would abandon steps in the first
one's memory. See [renamed_hosts_never_start_again](renamed_hosts_never_start_again.md).

**What would fix it.** The record would need the machine's id, which containers and diskless hosts do not keep. That was not built. Hosts that boot one
image may also share an id, and a node would then abandon another host's memory. The same boot and file system would prove the memory gone, and
pass the test, but no real reboot has those.

**Test.** `test_renamed_host_refuses_after_reboot`, which is expected to fail.
