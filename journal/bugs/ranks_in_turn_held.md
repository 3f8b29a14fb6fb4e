# Processes that took turns were held for each other

**Found by:** a model, testing the fix of [early_rank_held_behind_large_step](early_rank_held_behind_large_step.md). Release 0.2.0 did not have it.

**How it showed:** Eight processes opened their writers, and then each in turn put its part of a step of 144 MiB and of one of 16 MiB, in 267 MiB. The
first waited for ever at the second step.

**Cause:** Ranks that have sealed a step are held unless the others' parts would fit even mirrored. Mirrored, this step took 272 MiB, so the hold kept room
for a step that could not have been declared.

**Fix:** The precaution ends at the largest step that the cluster accepts. That leaves early ranks the reserve for a lost host, at every rank's turn. An
[earlier idea](../undeclared-needs.md), to hold only if the mirrored parts fit at all, failed at the rank where they just did. And once two ranks have put
all the steps, while at most one more has begun, the ranks are taken to go in turns. Ranks that run side by side are held side by side, so never show that.

**Left open then,** as [first_rank_in_turn_held](first_rank_in_turn_held.md). If the first two ranks' parts of the later steps are more than the reserve, those ranks are held. That takes
about as few ranks as hosts. Up to the held put, such a program makes the same calls as one whose late rank makes small puts, and that one is promised its room.

**Test:** `Promise.AlsoByProcessesThatTakeTurns`, over 58 pairs of sizes, and `test_ranks_in_turn_held` in `tests/bugs/room/test_precautions.py`.

**Cost:** A late rank that alone makes small puts has no more than its reservation and its part of later steps, if the other ranks have gone strictly
one after the other through every step that is declared.
