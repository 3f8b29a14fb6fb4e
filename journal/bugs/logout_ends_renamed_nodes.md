# logout_ends_renamed_nodes

**Found by** a model, testing the fixes to recovery.

**How it showed.** After a host was renamed, a logout made its running nodes exit. The fix of `cleared_shm_stays_protected` had brought this.

**Cause.** The memory folder was signed again with the new name, while the record kept the old one.

**Fix.** It is signed with the recorded name.

**Test.** `test_logout_ends_renamed_nodes`.

**Cost.** None.
