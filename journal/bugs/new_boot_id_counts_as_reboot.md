# new_boot_id_counts_as_reboot

**Open.** Steps in memory are lost, and consumers are told.

**Found by** a model, trying [a lead](../leads-sites.md). It was first kept as a limit, which another rejected.

**How it shows.** Nodes run in containers that keep their memory folder, but get a new `boot_id` at each start. After all are killed at once, a step
in memory gives `data_lost`, as after a reboot. It outlives kills of one node at a time, and a clean stop of all.

**Cause.** `NoteBoot` in `src/node/replication/boot_note.cpp` removes a log that another boot did not finish with, since on a disk it may lack its last
entries.

**What would fix it.** In a memory file system a reboot takes the whole log, so one that is still there could be kept, as the arena is. That was not
tried. A memory folder that was copied back has another boot's id too, and its log may be old.

**Test.** `test_new_boot_id_counts_as_reboot`, which is expected to fail.
