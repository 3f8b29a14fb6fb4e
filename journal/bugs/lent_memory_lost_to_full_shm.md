# Nodes could not restart once another program had taken the memory that they had lent

**Found by:** a model, testing the store.

**How it showed:** The ledger had borrowed from the arenas, another program filled `/dev/shm`, and the nodes were killed. Each then exited with `No
space left on device`.

**Cause:** A loan gives its pages back to the file system, and a start insisted on allocating the whole arena. A running node that could not take its
pages back said nothing, so steps were promised room that was not there.

**Fix:** The holes stay lent: see [k39_restart_passes_memory](k39_restart_passes_memory.md). What a node cannot take back, it reports to the ledger as
memory in use, and it keeps trying.

**Test:** `LoanTest.OutlastsARestartAndIsReportedIfItCannotEnd`, and `test_lent_memory_lost_to_full_shm` in `tests/bugs/deleting/test_starting.py`.

**A second look** filled `/dev/shm` to its last page. No node started then, since each rewrote the two files that say whose folder it is. They are now
written only if they differ: `test_no_restart_in_a_full_memory_folder` in `tests/bugs/full/test_full_nodes.py`.

**Cost:** None.
