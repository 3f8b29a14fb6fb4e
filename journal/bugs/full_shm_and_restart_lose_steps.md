# full_shm_and_restart_lose_steps

**Found by** a model, testing recovery.

**How it showed.** After `/dev/shm` had filled, a restart of the nodes' processes lost every step in memory. A backlog's own pages could fill it, if
the arenas were short of room (`pages_starve_logs_of_short_arenas`).

**Cause.** A voter whose log found no room deleted it, and went on acknowledging.

**Fix.** It moves the log to its state folder, and leaves an empty file in its place, which needs no page. A reboot takes that file, so the unsynced
log on disk never outlives its boot. If neither folder has room, the voter acknowledges nothing. Room that is set aside at the start would not do,
since a loan lengthens the log.

**Test.** `test_full_shm_and_restart_lose_steps`, and `test_pages_starve_logs_of_short_arenas`.

**Cost.** Calls wait for the disk meanwhile, and stop if most voters have both folders full.
