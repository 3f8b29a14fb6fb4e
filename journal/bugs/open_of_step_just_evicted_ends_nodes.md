# open_of_step_just_evicted_ends_nodes

**Found by** the simulator, in seed 30011548.

**How it showed.** The nodes aborted, as a step that was being read was to be evicted.

**Cause.** Since needed steps may reclaim room, a command can evict, and not only the admission at an entry's end. A later pin in the same entry then
opened the step before the nodes had evicted it.

**Fix.** Such a pin does nothing, and its gateway sends it again. Dropping the nodes' check would have been as right, but the simulator could then no
longer tell that order from a true breach.

**Test.** `Eviction.AStepThatAnEntryHasEvictedIsOpenedOnlyByTheNext`.

**Cost.** A round trip for that open.
