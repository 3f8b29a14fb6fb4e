# held_grid_goes_with_the_wrong_launch

**Found by** a model that tested the change, before any release had it.

**How it showed.** A launch that succeeded sent another, running launch's grid as one step, so that one's records were refused. And a grid that its script had moved was dropped, with exit code 0.

**Cause.** The sender took every held file that was not locked, and discarded in silence what was no longer at its path.

**Fix.** It leaves the grids of a launch that is still running, and fails for a file of its own that has gone.

**Test.** [test_held_grid_goes_with_the_wrong_launch.py](../../tests/bugs/netcdf/test_held_grid_goes_with_the_wrong_launch.py).

**Cost.** None.
