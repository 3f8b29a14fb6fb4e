# flashless_node_adopts_nothing

**Found by** the simulator, at seed 52608 of 0.3.0.

**How it showed.** The only node that could take a dead node's evicted fragment had no flash. It took nothing, with 51 KB free for a fragment of 8 KB.

**Cause.** Repair left that node its part of a whole further step of the stream, since a reader had the stream's oldest step open.

**Fix.** Repair leaves only what is granted of each stream's first step, and the stream's own steps count towards that.

**Test.** `RepairFirstTest.ANodeWithNoFlashAdoptsWhatWasEvictedThoughAStepWaits`, which failed with all three of its seeds before.
