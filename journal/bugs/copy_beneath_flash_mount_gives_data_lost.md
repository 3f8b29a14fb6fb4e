# copy_beneath_flash_mount_gives_data_lost

**Found by** a model, testing folders and mounts.

**How it showed.** While flash devices were late, the originals beneath their mount points made durable steps read as `data_lost`.

**Cause.** Any folder of the recorded name ended the wait for the device.

**Fix.** Each start raises a number in an attribute of the flash folder, and then in the node's record. An older folder does not end the wait.

**A second form** failed that test under stalls. A folder with no founding passed for a copy without attributes, but a node that is stopped just after the founding leaves one too. Where a folder has its number, that now decides.

**Test.** `test_copy_beneath_flash_mount_gives_data_lost`.

**Cost.** On a file system with no extended attributes, the covered folder still passes.
