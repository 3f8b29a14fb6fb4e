# new_node_counts_as_missing_folder

**Found by** the simulator, with seeds 9424 and 106542 ([the soak](../mounts-in-the-checks.md#the-soak)).

**How it shows.** Most voters lose power, and as many disks are lost as the parity covers, just as a new node asks to join. The cluster says that more folders are missing than
the parity covers, names the new node among them, and waits. Nothing is lost, unless the operator follows the message and runs `sluice recover --accept-loss`, which gives up every step.

**Cause.** A leader that survives logs the join, and cannot commit it. The salvage calls every node in that log as a witness. The state does not know the new one, so `DisksVouch` counts it
as a stranger that may have lost its disk.

**Wrong guess.** That any new node which starts before the salvage would do it. One that starts after the leader has stepped down is only a bystander, and the cluster goes on.

**The missing rule.** A stranger's disk can have counted only if its join reached enough other disks. If fewer than that are missing, the furthest copy would know of the join, so strangers do not count.
The old code had that rule only for no disk missing. Never counting strangers would be wrong: among two living hosts one disk is enough for a join, and that may be the one that is lost.
The rule needs that number to be no lower in the lost entries than in the furthest copy. [A removal or a return could lower it](../witnesses.md#so-are-a-removal-and-a-return), which a second reader found.

**Tests.** `test_new_node_counts_as_missing_folder`. The join must reach the leader before it steps down, so the test tries five clusters.
