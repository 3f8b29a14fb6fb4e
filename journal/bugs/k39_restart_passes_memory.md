# A restart held the ledger's loan twice

**Found by:** a model, reading the code, and reproduced by another.

**How it showed:** A node of 128 MiB restarted while a step of 450,000 boxes had borrowed from its arena, and peaked at 132 MiB.

**Cause:** Opening the arena filled the loan's holes, and the ledger was read before they were made again.

**Fix:** An arena that was in use is opened with its holes, and the store counts them as lent. Until the node has joined, its loan only grows. A new
arena, as after a reboot, lends what a snapshot says before the snapshot is unpacked.

This also fixes [lent_memory_lost_to_full_shm](lent_memory_lost_to_full_shm.md).

**Test:** `LoanTest.*` in `tests/unit/store/loan_test.cpp`, `Snapshot.TellsItsLoanBeforeItIsUnpacked`, and `test_k39_restart_passes_memory` in
`tests/bugs/room/test_bounded_work.py`.

**Cost:** None.
