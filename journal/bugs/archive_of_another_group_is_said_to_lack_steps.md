# archive_of_another_group_is_said_to_lack_steps

**Found by** a model, testing the fixes of the netCDF layer.

**How it showed.** With `--archive-options '--group tape'`, steps that waited in the cluster were called unobtainable, and the advice discarded them.
No release had this.

**Cause.** A leg noted that its steps wait for an archive only if they named the group "archive".

**Fix.** It goes by the group that the archive's options give.

**Test.** `test_archive_of_another_group_is_said_to_lack_steps`.

**Cost.** None.
