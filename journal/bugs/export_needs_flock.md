# export_needs_flock

**Found by** a model, testing the fixes of export.

**How it showed.** Where `flock` gives ENOSYS, as on Lustre with `noflock`, an export saved nothing. A job would learn
of that at its time limit.

**Cause.** The new lock across hosts failed on any error.

**Fix.** Such a file system counts as one whose locks stay within a host.

**Test.** `test_export_needs_flock`.

**Cost.** There, two hosts could export to one folder at once, until [the lock got a mark](second_export_publishes_empty_step.md).
