# older_copy_on_device_revives_steps

**Found by** a model, testing the fixes to recovery.

**How it showed.** Folders were copied to disks that were first mounted at a later reboot. The nodes served released steps from the copies, and then
refused the true folders.

**Cause.** Starts were compared only while a device was absent.

**Fix.** A node refuses a copy with fewer starts if its last start ran in the folder that the mount now covers.

**Test.** `test_older_copy_on_device_revives_steps`.

**Cost.** An operator must unmount it, or give `--discard`.
