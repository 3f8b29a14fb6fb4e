# unused_unlimited_dimension_fails_the_launch

**Found by** a model, from reports of such files.

**How it showed.** A file whose unlimited dimension no variable had failed its launch, with its values only in the skeleton.

**Cause.** It was not taken for one step, since some programs write their grid, close, and define their fields later.

**Fix.** The close [holds it on disk](../netcdf-records.md#mitgcms-first-record). If it still has no record variable when the command has succeeded, `sluice run` sends it as one step. A file that ranks share still fails.

**Test.** [test_unused_unlimited_dimension_fails_the_launch.py](../../tests/bugs/netcdf/test_unused_unlimited_dimension_fails_the_launch.py), and two in tests/netcdf/test_records.py.

**Cost.** Its values are written to disk twice, and reach readers only at the end of the launch.
