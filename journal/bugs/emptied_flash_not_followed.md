# emptied_flash_not_followed

**Found by** a model, testing the fixes to export and to the commands.

**How it showed.** Flash was moved file by file, which left its old folders empty. Nodes whose folder had once replaced another did not find it in the
new `--flash-dir`, and gave `data_lost`.

**Cause.** A node followed its folder only if that was missing. For an empty one it made the usual name in the new place, which was right only if it
had never had another.

**Fix.** It also follows an empty folder to one of that name that has files.

**Test.** `test_emptied_flash_not_followed`.

**Cost.** The empty folder stays where it was.
