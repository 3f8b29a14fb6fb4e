# failed_launch_waits_for_ever_for_its_archive

**Fixed.**

**Found by** a model, killing a model.

**How it showed.** The launch never ended, if its archive held steps on purpose or had another group.

**Cause.** It waited without a limit for the group `archive`, which it also declared whatever the options said.

**Fix.** It declares the archive's own group, and waits for `--wait` after the last progress. See [What a launch must prove](../netcdf-launch.md).

**The price.** None.

**Test.** `test_failed_launch_waits_for_ever_for_its_archive`.
