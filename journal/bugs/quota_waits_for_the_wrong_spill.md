# A step under a quota waited for spills that could not help it

**Found by:** a model, testing packing, before quotas were released.

**How it showed:** Twenty streams shared a cap of 48 MiB, and two of eight nodes were dead. A new stream's first step of 10 MiB got `backpressure` at 27 MiB,
with flash nearly empty.

**Cause:** A stream's next step to be read is spilled only while no other relief is on its way. Two things passed for relief that were none.

- A spilled step kept its part on the dead nodes, since its stripes were too wide to repair. Each such step held the next spill up for 5 s. That part also counted against the cap, and kept the stream's window ahead of the newcomer's.
- A copy of a stream outside the quota counted too, though evicting it frees nothing under the cap. I found this one by reading. It waited for ever.

**Fix:** Relief is judged for each quota that has a waiting step, and for memory as a whole. A dead node's part of an evicted step is neither held nor awaited.

**Test:** `Quota.IsNotTakenUpByWhatADeadNodeCannotSpill` and `Quota.WaitsForNoSpillOfAStreamOutsideIt` in `tests/unit/core/window_test.cpp`.

**Cost:** When such a node returns, its streams may be past their cap until it has spilled.
