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

**Fix.** Three other indexes were built first, and timed alone in seconds of CPU. None ended the stall.

| Index | The test's 240,000 lines | 54,000 lines in three axes | 127,000 shuffled boxes of any shape |
|---|---|---|---|
| Today's | 17.3 | 0.86 | 0.69 |
| Ordered by size class first | 15.2 | 0.42 | 6.1 |
| Ordered by direction first | 16.5 | 0.46 | 1.9 |
| That, with branches cut at the order's jumps | 8.8 | 0.36 | 1.2 |

The fault is in asking for one box at a time: any bounds around lines of several directions cover most of the array. So a put's boxes are now joined
with the step's all at once (src/geometry/box_join.cpp). A plane is chosen from a sample, to part the most pairs. The larger set is dealt into below, across
and above, so no pair is looked at twice, and lines of one direction end up together. If no plane parts a sixteenth of the pairs, the set is just halved.

These are seconds of CPU for the last put, timed alone at -O2: against itself, and then against the earlier puts.

| Boxes, and puts | Index | Join |
|---|---|---|
| The test's 240,000 lines in 8 axes, in 8 | 0.27 + 2.76 | 0.05 + 0.17 |
| The same in one direction | 0.16 + 0.54 | 0.01 + 0.06 |
| 108,000 lines of 300 in 3 axes, in 2 | 0.86 + 1.44 | 0.04 + 0.04 |
| 240,000 lines of 4 in 3 axes, in 8 | 0.05 + 0.11 | 0.01 + 0.04 |
| 240,000 runs of 8 in 2 axes, in 8 | 0.03 + 0.05 | 0.01 + 0.02 |

Samples of 8 from each set, with 512 pairs compared directly, did best. The first row's join took 0.20 with 6 and 256, 0.24 with 8 and 1,024, and 0.27 with 4
and 512. A join touches every stored box, so a put first tries 16 of its own in the index, and keeps to that if it would be cheaper.

**Test.** `test_crossing_boxes_stall_every_node`, and `BoxIndex.OffersEachMeetingPairOfManyBoxesOnce`. The first runs alone: with
three busy threads for each core, the other stream's slowest call took 0.8 to 1.7 s of its 3.

**Review.** The join agreed with brute force on 1,500 drawn pairs of sets, with up to 9 axes, 140,000 boxes and indices near 2^64, and found all 4,795 planted
overlaps. A real cluster judged 919 puts of several arrays and shared lists of boxes as NumPy did.

**Cost.** A put's boxes are unpacked together while it is checked. Where several overlap, the message may name another pair than before.
