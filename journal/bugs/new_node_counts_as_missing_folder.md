# new_node_counts_as_missing_folder

**Found by** the simulator, with seeds 9424 and 106542 ([the soak](../mounts-in-the-checks.md#the-soak)).

**How it shows.** Most voters lose power, and as many disks are lost as the parity covers, just as a new node asks to join. The cluster says that more folders are missing than
the parity covers, names the new node among them, and waits. Nothing is lost, unless the operator follows the message and runs `sluice recover --accept-loss`, which gives up every step.

**Cause.** A leader that survives logs the join, and cannot commit it. The salvage calls every node in that log as a witness. The state does not know the new one, so `DisksVouch` counts it
as a stranger that may have lost its disk.

**Wrong guess.** That any new node which starts before the salvage would do it. One that starts after the leader has stepped down is only a bystander, and the cluster goes on.

**The way out.** Stopping the new node is not enough: the cluster then waits for it to start again, also after a restart of all other nodes, which keep their logs in memory. Stop it, and reboot the other hosts.
The salvage then keeps the steps on flash, and the new node can join.

**Not fixed.** It was found after the last change to the code.

**Tests.** `test_new_node_counts_as_missing_folder`, which is expected to fail. The join must reach the leader before it steps down, so the test tries up to five clusters.
`test_a_reboot_without_the_new_node_ends_the_wait` shows the way out.
