# container_takes_unmounted_volume_for_new

**Found by** a model, testing release 0.4.0.

**How it showed.** Containers started before their hosts had mounted the flash. Steps that were spilled beneath the mount points were called durable,
and were out of reach after the next boot.

**Cause.** A node recorded only its mount point, where a container always has a mount.

**Fix.** It also records the mount's root, which is the folder of the file system that is mounted there. A new disk has the old root, and a bare mount
point has a longer one. Another root counts as an absent device, unless it is the end of the old one, or differs from it only by an id. The file
system's id was rejected, since a replaced disk has another.

**Test.** `test_container_takes_unmounted_volume_for_new`.

**Cost.** A node whose volume was pointed to another empty folder waits, until it is restarted with `--discard`. The exception for ids is a guess,
which keeps jobs with a private `/tmp` and new pods from needing an operator. It misses a host's bind mount whose source has a path as long as its
target's. It cannot miss a device.
