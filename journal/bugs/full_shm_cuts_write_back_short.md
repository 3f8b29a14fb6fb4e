# full_shm_cuts_write_back_short

**Found by** a model, reading the fixes to recovery.

**How it showed.** `/dev/shm` was cleared at a logout, and another program filled it for 35 s while nodes wrote their arenas back. A node lost the
rest of its memory, and so could all of a host's at once.

**Cause.** The write-back frees each piece before it writes it again, and gave up after 30 s without room.

**Fix.** It waits for as long as it takes, and says so in the log.

**Test.** `test_full_shm_cuts_write_back_short`.

**Cost.** The node serves nothing meanwhile, and only `SIGKILL` ends it.
