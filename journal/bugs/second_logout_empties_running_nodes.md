# second_logout_empties_running_nodes

**Found by** a model, testing the fixes to recovery.

**How it showed.** `/dev/shm` was cleared again while nodes wrote their arenas back, and running nodes lost every step in memory. The fix of
`cleared_shm_stays_protected` had brought this, and no release had it.

**Cause.** The write-back emptied the old arena and closed the new one. The next start within the process opened that by its name.

**Fix.** The arena and the log stay open from one start to the next, and a write-back whose file has been deleted is repeated. One that finds no room
waits up to 30 s for some.

**Test.** `test_second_logout_empties_running_nodes`.

**Cost.** None.
