# repeat_waits_for_repair_of_other_step

**Open.** Nothing is lost, and the error is retryable.

**Found by** a model, reviewing [loosened tests](../loosened-tests.md), and shown by another.

**How it shows.** Two of three nodes restart with their memory, while their flash folders are away. A step that is only in memory reads rightly, but a
repeat of its put gets `unavailable`. That lasts while the nodes are `recovering`, which here is until the folders return or are given up.

**Cause.** `CheckStillHeld` in `src/core/steps/losses.cpp` counts a recovering node as holding nothing. The ledger has one such flag for a node, and
the node keeps it while it lacks a part of any step.

**What would fix it.** The repeat would have to ask those nodes for that put's fragments. That was not built. Success without asking would vouch for
bytes that may be lost.

**Test.** `test_repeat_waits_for_repair_of_other_step`, which is expected to fail. It is skipped if the step has left memory, which late threads can
bring about.
