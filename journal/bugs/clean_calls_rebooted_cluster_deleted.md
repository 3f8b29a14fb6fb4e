# clean_calls_rebooted_cluster_deleted

**Found by** a model, testing the commands that delete.

**How it showed.** After a reboot, `sluice clean FLASH_DIR` could name neither the folder nor the steps of a cluster that could have started again.

**Cause.** Only a memory folder said whose it was, and a reboot takes that.

**Fix.** A flash folder has the same signature, as an extended attribute. A file would have made it look as if it held spills, and three rules turn on a flash folder's being empty. On a file system with no such attributes, `clean` still says that the folder is not known and may be intact.

**Test.** `test_clean_calls_rebooted_cluster_deleted` in tests/bugs/deleting.

**Cost.** `clean --discard FLASH_DIR` now removes such a cluster's other folders too, as it does from the memory's side. It lists them first.
