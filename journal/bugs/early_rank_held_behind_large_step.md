# A rank was held for late ranks that only its own program could serve

**Found by:** a model, testing the fixes to promised room. Release 0.2.0 did not have it.

**How it showed:** One process put a step of 144 MiB and one of 16 MiB rank by rank, in 267 MiB. Rank 0's put to the second step waited for ever.

**Cause:** Ranks that have sealed a step are held unless the other ranks' parts would fit even mirrored. The hold ends when those ranks come, and here
they came only after the held put.

**Fix:** Ranks are not held if their own client has the late ranks' writers open. Nor are they held for ranks with no writer, once the writer of a
rank that has sealed is gone, or if the mirrored parts could never fit. Gateways work that out once for each state of the ledger, since it walks the
writers. The first form of this went too far: see [unopened_late_rank_loses_room](unopened_late_rank_loses_room.md).

Processes that all open their writers, and then take turns to put a large step and a small one each, were still held: see
[ranks_in_turn_held](ranks_in_turn_held.md).

**Test:** `Promise.SoCanASmallStepBehindALargeOne`, and `test_early_rank_held_behind_large_step` in `tests/bugs/room/test_precautions.py`.

**Cost:** A late rank that shows one of those signs keeps its reservation and its part of later steps, but nothing more for small puts that it alone makes.
