# unwritten_disk_note_counts_as_disk

**Found by** a model, checking its record of calls against the promises.

**How it showed.** A node restarted without its ledger's files on a full disk. The status said protected, and a reboot with one other lost disk then
cost every step.

**Cause.** The node joined with a new id for its disk, and only warned that it could not store that.

**Fix.** Its copy then counts as damaged, so the cluster is not protected until the copy and the id have been written.

**Test.** `test_unwritten_disk_note_counts_as_disk`.

**Cost.** None.
