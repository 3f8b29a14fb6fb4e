# final_slash_invents_missing_flash

**Found by** a model, testing folders and mounts.

**How it showed.** An empty node whose `--state-dir` ended in a slash waited for flash that it never had.

**Cause.** In a new record the flash folder and the home were both empty, and so matched. The slash then hid that the invented folder lay beside the
record.

**Fix.** The path loses its slash once, and a record with no flash folder has none to follow.

**Test.** `test_final_slash_invents_missing_flash`.

**Cost.** None.
