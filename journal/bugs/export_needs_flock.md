# export_needs_flock

**Found by** a model, testing the fixes of export.

**How it showed.** Where `flock` gives ENOSYS, as on Lustre with `noflock`, an export saved nothing. A job would learn
of that at its time limit.

**Cause.** The new lock across hosts failed on any error.

**Fix.** Such a file system counts as one whose locks stay within a host.

**Test.** `test_export_needs_flock`.

**Cost.** There, as in 0.4.0, nothing stops two hosts from exporting to one folder at once.
