# next_job_leaves_gap_in_archive_untold

**Found by** a model that tested 0.6.0.

**How it showed.** A job was killed with its cluster while its archive was behind. The next job appended, left a gap in the archive, and exited with 0.

**Cause.** Only MITgcm's repeated record was checked against the archive.

**Fix.** A leg is refused at its first record unless the archive has, or can still get, every noted step. The message gives three ways on, with the commands for all the model's streams. See [the design](../netcdf-notes.md#where-a-leg-starts).

**Test.** [test_next_job_leaves_gap_in_archive_untold.py](../../tests/bugs/netcdf/test_next_job_leaves_gap_in_archive_untold.py), and tests/netcdf/test_legs.py for the advice.

**Cost.** A leg reads the archive's log, once for all tiles.
