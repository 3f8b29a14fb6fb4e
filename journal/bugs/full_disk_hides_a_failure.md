# full_disk_hides_a_failure

**Fixed.**

**Found by** a model, filling the run's disk.

**How it showed.** A record was not saved, and the launch exited with 0.

**Cause.** Word of the failure had to be written to the full disk.

**Fix.** A failure is told by deleting a file. See [What a launch must prove](../netcdf-launch.md).

**The price.** None.

**Test.** `test_full_disk_hides_a_failure`.
