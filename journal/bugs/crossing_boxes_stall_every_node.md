# crossing_boxes_stall_every_node

**Found by** a model, testing release 0.4.0.

**How it showed.** A put of many thin boxes that cross each other's bounds holds the control thread of every node for
seconds, so a put of 16 bytes to another stream fails with `unavailable` in a healthy cluster. Trigger: valid puts
within the limits: eight ranks with 30,000 disjoint lines of four elements each, along different axes of one array of 8
axes. That is contrived, but one put of 54,000 such lines in three axes already takes 1.6 s. Each rank's put takes
longer than the last.

**Cause.** src/core/steps/overlaps.cpp, `Comparison::Run`, searches the step's index for every box within one entry,
with no bound. src/geometry/box_index.cpp groups boxes by their corners, so for mixed directions its bounds prune
little, and the work is nearly quadratic.

**Fix.** **Still open.** Three other indexes were built, and timed alone in seconds of CPU. None ends the stall.

| Index | The test's 240,000 lines | 54,000 lines in three axes | 127,000 shuffled boxes of any shape |
|---|---|---|---|
| Today's | 17.3 | 0.86 | 0.69 |
| Ordered by size class first | 15.2 | 0.42 | 6.1 |
| Ordered by direction first | 16.5 | 0.46 | 1.9 |
| That, with branches cut at the order's jumps | 8.8 | 0.36 | 1.2 |

What is left is to check a large put in slices before it is logged, or to refuse valid puts.

**Test.** `test_crossing_boxes_stall_every_node`, which is expected to fail.
