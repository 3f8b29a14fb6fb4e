# new_container_takes_unmounted_volume

**Found by** a model, testing the fixes to recovery.

**How it showed.** Containers that were made anew still spilled beneath their hosts' mount points.

**Cause.** A node forgot its mounts when its host's name changed.

**Fix.** It keeps one whose mount point is still there, and so compares the roots. The same goes for the state folder.

**Test.** `test_new_container_takes_unmounted_volume`.

**Cost.** A node that moves to another host, and has another folder of that host as its volume, needs one start with `--discard`.
