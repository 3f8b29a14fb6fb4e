# copy_beneath_mount_discards_durable_steps

**Found by** a model, testing folders and mounts.

**How it showed.** State folders had been copied to new disks, which were mounted over the originals. When the mounts were late at a boot, the nodes
salvaged the ledger of the day of the copy, and destroyed every later step once the devices came.

**Cause.** A copy has the same identity as its original, so the covered folder ended the wait for the device.

**Fix.** Each start raises a number in the folder, and then in the note beside the cluster file. While the device is absent, a folder with a lower
number is not the node's. Nor is one with the same number and another mount point, which covers folders of 0.4.0. A new identity at each start would
not do: a crash between the two writes would disown the true folder. If no note could be written, the nodes still go on from the old copy, but then
set the true ledger aside and keep its spill files.

**Test.** `test_copy_beneath_mount_discards_durable_steps`.

**Cost.** Two more small files are synced at each start.
