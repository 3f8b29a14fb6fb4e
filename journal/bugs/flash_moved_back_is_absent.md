# flash_moved_back_is_absent

**Found by** a model, testing the fixes to recovery.

**How it showed.** Flash that was copied back over its old folder with `cp -rp` was called absent. The counting of starts had brought this, and no
release had it.

**Cause.** The count is an attribute of the folder, which such a copy leaves at its old value.

**Fix.** A folder is also current if it has a spill file of the last start, whose mark is in the file's name. A file with the count was rejected,
since every release takes a flash folder that is not empty for one with spills.

**Test.** `test_flash_moved_back_is_absent`.

**Cost.** If the last start spilled nothing, the copy looks like an older one. The node then waits, and says that `--discard` takes it.
