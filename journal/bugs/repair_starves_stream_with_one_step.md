# Repair left no room to a stream that had one unread step

**Found by:** a model, testing the fix of [repair_takes_other_streams_room](repair_takes_other_streams_room.md).

**How it showed:** Flash was full, and a node died while another stream had one step that its reader had yet to open. That step was read and released,
and the next waited for good.

**Cause:** One unread step counted as a backlog, whose stream claims nothing from repair. A step frees what it stored, which is less than the next
must reserve.

**Fix:** Only a stream with more than one evicted step counts as a backlog there. One that has several can still find memory full once it has read
them all.

**Test:** `RepairRoom.ForWhatFlashCannotTakeLeavesTheStepsThatReadersNeed`.

**Cost:** As for that fix, in more cases.
