# look_at_last_legs_file_fails_the_launch

**Found by** a model, testing the fixes of the netCDF layer.

**How it showed.** A leg with its own archive folder opened the last leg's dated file for writing, and changed nothing. It exited with 1. No release
had this.

**Cause.** A launch now ends the streams that it has only opened, and started its archive for each. That was refused, since the group belonged to the
first folder.

**Fix.** Such a stream gets an archive only if this launch's folder has its store, or steps wait for the archive's group.

**Test.** `test_look_at_last_legs_file_fails_the_launch`.

**Cost.** None.
