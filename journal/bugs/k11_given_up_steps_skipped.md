# k11_given_up_steps_skipped

**Found by** a model, testing the stated limits.

**How it showed.** One rank of a group gave up 300 steps while another lagged. That one was told of 256, and then got a clean end.

**Cause.** A stream kept 256 notes of who had yet to be told, and dropped the oldest.

**Fix.** Older notes are folded into one for the group: the steps as intervals, and the first that each rank has yet to release. If that too passes its
bound, a rank that is further behind gets `too_large`. Making the give-up wait was rejected, since a rank that never releases such steps would then stop its group.

**Test.** `ManyGiveUps`, in `forgetting_test.cpp`.

**Cost.** A rank that released one of the folded steps out of order, without having been told of it, is told of it later.
