# repair_trusts_the_ledgers_room

**Found by** the simulator, in seed 63001975 of 1df479b5.

**How it showed.** A drain never ended while readers held their steps. Two fragments had to go from flash to flash. One node that could take them had 16 KiB of flash free.

**Cause.** The ledger's count was wrong both ways. It saw room on a node whose flash was full, because files take more than their fragments: 80,384 bytes were due, and
94,208 used. It saw none on the other, whose count included steps that were being read, and so were not on flash yet: 86,528 were due, and 77,824 used. The rounds of
adoption go only to nodes in which the ledger sees room. A node asked its own store only if the ledger saw room nowhere.

**Fix.** Once nothing of a step has moved for two rounds, which is 10 s, a node in which the ledger sees no room asks its store anyway. That holds for memory and for flash.

| Other options | Why not |
|---|---|
| Nodes report their free flash | An entry in the log for each change, and it would still be stale |
| Every node with room takes such a fragment | Behind one slow adopter, all idle nodes would rebuild the same fragments. Not built |

**Cost.** None until a repair has stood still for 10 s. Several nodes may then rebuild one fragment, of which the ledger takes the first.

**Still slow.** Each move starts the rounds anew, with the same useless adopters. A drain of 39 fragments, on six nodes of which five had full disks, had moved
26 after 15 s, and 38 after 90 s.

**Test.** `FlashMovesTest.ADrainFindsFlashThatTheLedgerCountsAsFull`. One of its three seeds failed before.
