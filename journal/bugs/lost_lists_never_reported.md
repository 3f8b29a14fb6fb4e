# lost_lists_never_reported

**Found by** a model, running the simulator, in about 5 of 100,000 seeds.

**How it showed.** A get of a lost step with index lists, with a timeout of 500 ms, ended with `unavailable` however often it was repeated.

**Cause.** A get finds the lost lists by halving, which takes several round trips for each, and every call began afresh.

**Fix.** The client keeps what an unfinished call has found, for as long as those puts' places and the cluster's map stay the same. A call that finishes drops it, since a lost put can be mended.

**Test.** `LostStepsTest.ShortGetsThatAreRepeatedFindAllLostLists`.

**Cost.** An error for each lost list, in the client's memory. Each later get of that step searches again.
