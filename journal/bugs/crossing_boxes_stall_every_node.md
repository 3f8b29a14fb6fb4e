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

**Fix.** **Still open.** No fix has been tried.

**Test.** `test_crossing_boxes_stall_every_node`, which is expected to fail.
