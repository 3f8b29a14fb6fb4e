# new_boot_id_counts_as_reboot

**Found by** a model, trying [a lead](../leads-sites.md). It was first kept as a limit, which another rejected.

**How it shows.** Nodes run in containers that keep their memory folder, but get a new `boot_id` at each start. After all are killed at once, a step
in memory gives `data_lost`, as after a reboot. It outlives kills of one node at a time, and a clean stop of all.

**Cause.** `NoteBoot` in `src/node/replication/boot_note.cpp` removes a log that another boot did not finish with, since on a disk it may lack its last
entries.

**Fix.** The note also names the log's very folder in its memory file system. A log that is still in that folder has seen no reboot, and is kept. One
that was copied back is in another. See [what proves a reboot](../proof-of-a-reboot.md).

**Test.** `test_new_boot_id_counts_as_reboot`, and `test_log_that_is_copied_back_after_a_reboot_is_not_trusted` for the other side.

**Cost.** None. A log that 0.5.0 left when it was killed names no folder, and still goes with a new boot id. So does one in a sandbox that hides its
file system's kind.
