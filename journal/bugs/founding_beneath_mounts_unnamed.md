# founding_beneath_mounts_unnamed

**Found by** a model, writing [folders and mounts](../folders-and-mounts.md), and narrowed by another.

**How it shows.** The cluster file's folder is read-only. All hosts reboot, and all nodes start before `--state-dir` is mounted. They found a second cluster beneath the mount
points, which says protected and takes steps. If the hosts reboot again before the devices are ever mounted, and then mount them in time, the first founding is served, and nothing names the second.
Its files are whole beneath the mount points.

**Cause.** A node writes only in its own folder and beside the cluster file, so no process sees both foundings. If the devices are mounted while the nodes run, they leave a note, and later starts refuse.

**Not fixed.** It needs a third place that outlasts a boot. `/var/tmp` would often do, but it is cleaned by age, and is private to each start of many services. `/etc/fstab` would show most mounts that are still to come, but not those of
units or scripts. Neither was built.

**Test.** `test_founding_beneath_mounts_unnamed`, which is expected to fail.
