# founding_beneath_mounts_unnamed

**Found by** a model, writing [folders and mounts](../folders-and-mounts.md), and narrowed by another.

**How it shows.** The cluster file's folder is read-only. All hosts reboot, and all nodes start before `--state-dir` is mounted. They found a second cluster beneath the mount
points, which says protected and takes steps. If the hosts reboot again before the devices are ever mounted, and then mount them in time, the first founding is served, and nothing names the second.
Its files are whole beneath the mount points.

**Cause.** A node writes only in its own folder and beside the cluster file, so no process sees both foundings. If the devices are mounted while the nodes run, they leave a note, and later starts refuse.

**The missing rule.** The absence of a note proves nothing unless one could have been left. Empty nodes found a cluster unasked only if one of them would recall an earlier founding. It would if it can write beside
the cluster file, or if its host has been up since `sluice init`, because its memory would still be there. Otherwise they wait for their folders or for consent.

| Option | Why, or why not |
|---|---|
| A third place, such as `/var/tmp` | It is cleaned by age, and is private to each start of many services |
| Reading `/etc/fstab` | It misses the mounts of units and scripts |
| Always asking where the folder is read-only | Every new job with such a folder would need an operator |
| The file's time of modification | A copy renews it, as does a secret that is mounted at each boot |
| **A time in the file, against the host's uptime** | A new job on running hosts needs nobody. Machines that first boot after `sluice init` ask once |

At first a folder counted as writable by its permissions, though it was full, and a clock that a power cut had set back passed for a long uptime. Now a node tries a write, and distrusts a clock that is before the file's time.

**Still open.** Memory that is deleted with no reboot, with all disks unmounted and no writable note, leaves exactly what a new job finds. The manual says so.
No node can tell the two apart, but that does not rule out a fix: always asking would close it, at the price in the table. So would an option by which a job's script says that its cluster is new.
`test_it_is_named_if_memory_was_deleted_with_no_reboot` is the earlier test, and is expected to fail.

**Test.** `test_founding_beneath_mounts_unnamed`. It used to expect the second founding to be named afterwards, and now expects that there is none. Its reboot now resets the uptime too, in a time namespace.
