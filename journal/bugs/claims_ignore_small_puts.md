# A backlog left only the usual reservation to a stream of small puts

**Found by:** the simulator, in 2 of the first 99 seeds of its test of promised room.

**How it showed:** Memory held a step of each of three streams. One stream's steps took 400 KiB for 160 KB, in puts of 1,000 bytes. The others'
backlogs left less, and a step that the reader needed could not be finished.

**Cause:** Claims went by the usual reservation. So did admission, once the step before had been freed.

**Fix:** A stream notes what its last complete step took, if small puts made that more. Its claim and its next steps of that size go by it. An oldest
step is still admitted with the usual reservation if no more is free.

**Test:** `Promise.ABacklogLeavesWhatAStreamsStepsReallyTake`. `RoomTest` in `tests/sim/staged/room_test.cpp` found it, and its seed 24 fails
without the fix.

**Cost:** Backlogs beside such a stream are shorter by the difference.
