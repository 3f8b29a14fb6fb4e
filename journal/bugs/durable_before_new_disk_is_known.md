# durable_before_new_disk_is_known

**Found by** a model, testing the nodes and their recovery.

**How it showed.** After a disk was replaced, steps were called durable one write of the ledger too early. A power cut in that gap, with another disk
lost, left only the loss of every step as a way on.

**Cause.** A salvage counts a new disk if its copy knows that to be on disk, and the status asked the live state.

**Fix.** No step is durable until the last change of nodes has reached the disks, which `protected` already waited for.

**Test.** `test_durable_before_new_disk_is_known`.

**Cost.** After any death, removal or new disk, `durable` is false for one more write.
