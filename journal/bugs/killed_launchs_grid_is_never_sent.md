# killed_launchs_grid_is_never_sent

**Found by** a model that tested [an earlier fix](held_grid_goes_with_the_wrong_launch.md), before any release had it.

**How it showed.** A job was killed with its `sluice run`. The restart succeeded, and never sent the grid that the first launch held.

**Cause.** A launch counted as running while its folder was there, and a killed one leaves that behind.

**Fix.** It counts as running only while it holds its lock.

**Test.** [test_killed_launchs_grid_is_never_sent.py](../../tests/bugs/netcdf/test_killed_launchs_grid_is_never_sent.py).

**Cost.** None.
