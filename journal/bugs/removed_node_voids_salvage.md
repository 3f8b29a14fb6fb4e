# removed_node_voids_salvage

**Found by** a model, testing an operator's commands.

**How it showed.** Node 0 had been removed before any step existed. After a power cut that cost one member its disk, every host started its
node. Node 0 led the salvage, counted itself as a second lost disk, and all spill files were deleted.

**Cause.** `Forgetful` took every removed node for one that had lost its disk, and the coordinator is always among those that it judges.

**Fix.** A removed node whose disk is the one that the state knows has lost nothing. Had it joined again and vouched for an entry, that disk
would hold the entry.

**Test.** `WitnessesTest.ARemovedNodeThatCoordinatesIsNoLostDisk`.

**Cost.** None.
