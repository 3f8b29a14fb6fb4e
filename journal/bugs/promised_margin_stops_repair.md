# Promised room stopped repair in a nearly empty cluster

**Found by:** a model, testing the fixes to admission. The fix of [k27_repair_takes_promised_room](k27_repair_takes_promised_room.md) had caused it.

**How it showed:** On five nodes of 64 MiB, one rank ran ahead until it was held, and a node was killed or drained. With 10 of 110 MiB in use, its
2.4 MiB were never rebuilt, and the drain never ended.

**Cause:** Repair left all promised room, and an eighth more. Admission had kept only what a lost host holds, so the margin took that. What was left
was also divided among the nodes, and a node's part could be less than one fragment.

**Fix:** When promises leave a node less than a fragment, repair leaves only the room of each stream's first two unfinished steps, with its margin.
Later steps give back what it takes, as they do in any shortfall. And if the reserve for the lost host is whole, repair may take all of it, whatever
the margin.

Narrowing the margin alone was rejected, by arithmetic: the last fragments would still not fit in a node's part. Having admission keep the margin too
would have cost every backlog a ninth of its room.

**Test:** `tests/unit/core/repair_room_test.cpp`, and `test_promised_margin_stops_repair` in `tests/bugs/room/test_precautions.py`.

**Cost:** A stream's third and later unfinished steps can lose their room to repair, and wait for a release. A step that took all but the reserve
keeps its room after a repair, but no margin. While room is that short, each look at it walks the streams.
