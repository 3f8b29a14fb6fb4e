# k30_salvage_awaits_drained_node

**Found by** a model, testing the known hangs.

**How it showed.** A node was drained. Later all hosts rebooted and every voter lost its disk, and the salvage waited for the drained node.

**Cause.** The only copies left dated from before the drain.

**Fix.** Nodes with no vote [catch up](../withheld-steps.md#nodes-with-no-vote). And a founder that the cluster file no longer lists counts as dead,
but only if the disks do not vouch: otherwise they would know of its removal, and the file is wrong.
The simulator's fault no longer spares a survivor that knows the newest map.

**Test.** `WitnessesTest.AFounderThatTheFileNoLongerListsIsAwaitedOnlyIfTheDisksVouch`, and `test_k30_salvage_awaits_drained_node`.

**Cost.** None.

A node that joined later was still awaited, until [salvage_awaits_drained_joiner](salvage_awaits_drained_joiner.md) was fixed.
