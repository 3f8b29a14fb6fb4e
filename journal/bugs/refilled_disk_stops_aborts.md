# refilled_disk_stops_aborts

**Found by** a model, testing the fix of [failed_abort_destroys_durable_step](failed_abort_destroys_durable_step.md), which caused it. No release had it.

**How it showed.** State and flash share a disk that others fill again and again. At the fourth time, no abort or release could end, so no spill file
could go. Release 0.5.0 passed the same trial.

**Cause.** A node gave up all the room that it held for the ledger's copy, and others took it. It held room again only after a whole copy, which is
written while the disk is still full.

**Fix.** It gives up only what the copy needs and 128 KiB, and takes that back after any later write that finds room. A program that takes every free
block at once can still use it all up. Calls then wait, and say why, until somebody makes room.

**Test.** `test_refilled_disk_stops_aborts`.
