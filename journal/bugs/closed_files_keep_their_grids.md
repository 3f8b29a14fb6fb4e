# closed_files_keep_their_grids

**Found by** a model that tested 0.6.0.

**How it showed.** A rank had 430 MiB after 100 closed files with grids of 4 MiB.

**Cause.** Each stream's writer stayed until the process ended, with its copy of the fixed arrays.

**Fix.** A closed file's writer is detached when another stream's file opens. Up to eight stay for streams that the program keeps coming back to. See [the design](../netcdf-notes.md#the-notes).

**Test.** [test_closed_files_keep_their_grids.py](../../tests/bugs/netcdf/test_closed_files_keep_their_grids.py).

**Cost.** A program that cycles through more streams than that sends their fixed arrays again.
