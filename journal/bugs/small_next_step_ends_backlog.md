# A small step that was declared early kept a large one from its room

**Found by:** a model, testing the limit for hosts of unequal size.

**How it showed:** Beside one small host, three steps of 100 MiB and one of 1,000 bytes were declared, and then put in order. The second waited until
the first was read, with memory empty.

**Cause:** That limit leaves a few steps of the size that each stream declared last, and not of the one that waits.

**Fix:** It also leaves four of the step that is being admitted.

**Test:** `RepairRoom.LeavesAStepThatWaitsItsRoomBesideASmallHost`.

**Cost:** None.
