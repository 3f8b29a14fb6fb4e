# Repair brought a backlog from flash into the room of other streams

**Found by:** a model, testing the core.

**How it showed:** One stream's backlog had filled flash when a node died. Repair rebuilt its evicted fragments in memory until that was 99% full, and
another stream's next put waited for good. In 2 of 22 runs, single nodes filled under a late rank too.

**Cause:** The reserve for a lost host covers only what was in its memory. Beyond that, repair spared only the promises, and only as a sum over the
cluster.

**Fix:** A node adopts an evicted fragment that its flash has no room for only beside its own part of what must stay free: the promises, the rest of
the repair, and the next step of each stream that has no backlog.

That first went by the ledger alone, and failed in 1 of 10 runs. Fragments whose adoption is on its way count too.

**Test:** `RepairRoom.ForWhatFlashCannotTakeLeavesTheStepsThatReadersNeed`, and `test_repair_takes_other_streams_room` in
`tests/bugs/room/test_room_for_other_streams.py`.

**Cost:** With flash full, such a cluster stays unprotected until steps are released, where a step's room more might have finished the repair.
