# flash_moved_back_is_absent

**Found by** a model, testing the fixes to recovery.

**How it showed.** Flash was copied back from its devices into the folders that those had covered, without extended attributes. The nodes called it
absent. The fix of `copy_beneath_flash_mount_gives_data_lost` brought this.

**Cause.** The folder kept its old count of starts.

**Fix.** None yet. That fix stays, since a wait is better than a false `data_lost`.

**Test.** `test_flash_moved_back_is_absent`, which is expected to fail.

**Cost.** Copy with `cp -a`.
