# read_only_notes_revive_released_step

**Found by** a model, testing release 0.4.0.

**How it showed.** With a cluster file in a read-only folder, two of three state folders were replaced, and a step was released. After a reboot on the
old folders it was served again.

**Cause.** Only a note beside the cluster file can show that so many folders were replaced at once. The cluster counted on the new ones though that
was not written.

**Fix.** A node that cannot write the note reports nothing as being on its disk, while the folders that are being replaced would be enough for a
salvage. `status` says why. Waiting at the salvage was rejected, since every reboot with one lost disk would then need an operator.

**Test.** `test_read_only_notes_revive_released_step`.

**Cost.** In that case, calls that wait for the disks fail until the nodes are restarted with a cluster file in a folder that they can write. A
replacement within the parity, an accepted loss, and a move under a running node are not affected.
