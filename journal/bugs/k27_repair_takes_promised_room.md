# Repair took a late rank's room

**Found by:** a model, reading the code, and reproduced by another.

**How it showed:** On six nodes with no flash, one died. Repair used a third of the free memory, and a late rank whose step had room got
`backpressure`.

**Cause:** A node adopted fragments as long as it had free bytes, whatever was promised.

**Fix:** A node adopts only within its part of the room that is not promised, less an eighth of the promise. That alone did not pass: see
[uneven_nodes_admit_unfillable_step](uneven_nodes_admit_unfillable_step.md). The margin was later narrowed: see
[promised_margin_stops_repair](promised_margin_stops_repair.md).

**Test:** `test_k27_repair_takes_promised_room` in `tests/bugs/room/test_kept_room.py`.

**Cost:** If streams' oldest steps have used the reserve, and nothing can be evicted, the cluster stays unprotected until a step is finished, released
or aborted.
