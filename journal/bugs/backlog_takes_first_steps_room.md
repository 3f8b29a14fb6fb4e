# Another stream's backlog took the room of a first step's small puts

**Found by:** the simulator, in 2 of 240 seeds, once its test of promised room let whole streams be late.

**How it showed:** Memory held a step of each stream, but not two. One stream's first step was admitted at 1.2 times its bytes. Another stream filled the
rest. The first then came in puts of 4 KiB, which take twice their size, and could never be finished.

**Cause:** What a step will take is foreseen from its sealed ranks, or from the step before. A first step with no seal has neither. The hold for a late
rank looks only at its own stream.

**Fix:** Until a rank has sealed a stream's first step, other backlogs leave it room to be mirrored. Where memory holds two steps of each stream, the
second's room did that already. My first form spared every step that follows an unfinished one, as if it were written out of order, and seed 24 still
failed. Now such a step is spared only until a rank has sealed the one before.

A third seed failed for another reason. A rank's mirrored puts moved on to the next node every 256 KiB, which is all that a simulated node holds, so six of
twelve nodes were full. They now move on after one fragment of the largest size, which is the same by default.

**The test had been eased.** Two seeds failed when one stream's writers opened 20 ms after the others had filled memory, and the streams were then made to
begin together, which hid this bug and [claims_ignore_small_puts](claims_ignore_small_puts.md). No rule
[can serve](../undeclared-needs.md) a stream of unknown size. So now each stream declares its first step, and from there on any stream or rank may be late.

**Test:** `Promise.AndWhatAFirstStepMayTakeBeforeItsCutIsKnown`, and `RoomTest` in `tests/sim/staged/room_test.cpp`.

**Cost:** In memory for fewer than two steps of each stream, backlogs are shorter by up to the size of a first step until its first seal, or until its
fill timeout if it has no put.
