# founding_beneath_mounts_unnamed

**Found by** a model, writing [folders and mounts](../folders-and-mounts.md), and narrowed by another.

**How it shows.** The cluster file's folder is read-only. All hosts reboot, and all nodes start before `--state-dir` is mounted. They found a second cluster beneath the mount
points, which says protected and takes steps. If the hosts reboot again before the devices are ever mounted, and then mount them in time, the first founding is served, and nothing names the second.
Its files are whole beneath the mount points.

**Cause.** A node writes only in its own folder and beside the cluster file, so no process sees both foundings. If the devices are mounted while the nodes run, they leave a note, and later starts refuse.

**The missing rule.** The absence of a note proves nothing unless one could have been left. Empty nodes found a cluster unasked only if one of them can write beside the cluster file.
Otherwise they wait for their folders or for consent.

| Option | Why, or why not |
|---|---|
| A third place, such as `/var/tmp` | It is cleaned by age, and is private to each start of many services |
| Reading `/etc/fstab` | It misses the mounts of units and scripts |
| The file's time of modification | A copy renews it, as does a secret that is mounted at each boot |
| A time in the file, against the host's uptime | Built, and taken out again. See below |
| **Always asking where no note can be left** | It guesses nothing. A new cluster with such a folder needs its operator once, or consent in advance |

**The wrong guess.** The first fix let nodes found unasked if their hosts had been up since `sluice init`, on the ground that their memory would then recall an earlier founding. It needed two patches within the hour:
a folder counted as writable by its permissions though it was full, and a clock that a power cut had set back passed for a long uptime. Then a reader showed that the ground was false. Memory is deleted with no reboot
when containers are replaced, and that leaves exactly what a new job finds. No node can tell the two apart, so one of them must ask. Jobs meet in a folder that they can write, so the question falls on
long-lived services, which have an operator at their first start. The time in the file and the reading of the uptime are gone.

**Test.** `test_founding_beneath_mounts_unnamed` deletes the memory with no reboot, and expects that there is no second founding. The tests of a second founding beneath the mount points now get there by an operator's mistaken consent.
