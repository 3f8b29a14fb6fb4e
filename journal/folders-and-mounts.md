# Folders and mounts

What a node does when its `--state-dir` or `--flash-dir` is not mounted at its start, or changes under it.

## The problem

Up to 0.3.0 a node took whatever its paths led to. One that started before its mount made folders of the usual names beneath the mount point.
Three scripts with real mounts showed where that led:

| Script | Seen at 0.3.0 |
|---|---|
| [A late state mount, then another stream spills](bugs/late_state_mount_overwrites_flash.md) | 20 to 22 of 22 steps on flash were overwritten or deleted, in 3 runs of 3 |
| [Two hosts reboot in turn, and mount flash late](bugs/rolling_reboot_strands_flash.md) | Whole steps stayed unreadable, in 4 of 4 |
| [A planned reboot, then a restart](bugs/restart_drops_second_founding_silently.md) | Three acknowledged steps vanished with no report, in 4 of 4 |

Eight earlier fixes had each added a guess at whether a missing folder still mattered. The last asked the cluster from a thread of its own, and matched
the English of `waiting_for`. Their tests all stopped the node before they renamed a folder, so none had a mount arrive under a running node.

## The rule

A node records the mount point of each folder. It makes a folder only while that is mounted, and never takes another folder for its own. When a path
comes to lead to something that it may use, it starts again in its process. So the start is the only code that chooses folders.

## Choices

None of the rejected options was built, unless it says so.

**How to tell an unmounted device from an empty one.**

| Option | Why, or why not |
|---|---|
| The file system's id, from `statvfs` | A replaced disk has another, and must need nobody. On XFS it follows the device number, which can change at a boot |
| `st_dev` | The same, and a bind mount does not change it |
| A marker file at the device's root | That needs root, and a purge removes it |
| **The mount point, from `/proc/self/mountinfo`** | Whoever mounts a new disk there has asked for it to be used. It cannot tell in a container whose host has not mounted the volume |

Where it cannot tell, the second half of the rule holds: a folder that is not found is missing, and proves no fragment absent. The node makes a new one at
once, so puts go on. The old one stops mattering when the node's own copy of the ledger shows every earlier step rebuilt or freed.

**One folder or several.** A store that reads several folders would need a folder in every record of its index. Joining them at the start is a rename for
each file, so the store keeps one. Its only changes are that files may share a number, and a flag for the missing folder.

**Starting again, or switching folders while running.** The disk's id, its pledges and the store's index are all made at the start. A restart in the
process existed already, for `sluice down`. It costs about a second, and needs the arena to have a name. The first version used it for a deleted folder whose
name another user had taken too. `test_recreated_folder_trusted` deletes the arena as well, and failed, so that one case swaps the directory instead.

**What goes in a spill file's name.** The plan was the folder's id. But a copy of a folder has the same id, and a folder that was emptied counts from 1 again. A mark
drawn at each start differs in both cases. Releases up to 0.3.0 delete files whose names they cannot parse, before they read the ledger's format. So
`node.json` now lacks a field that they demand, from the time that the node has had a ledger.

**A node without its own folder runs.** Having it wait would be less code. But a salvage needs every node's answer, so one disk that never returns would need an
operator. A stand-in folder beneath the mount point would count as a disk, and be hidden at the next boot. So it runs with no disk and says so.

**A device that is mounted over a folder in use.** A new cluster cannot know that one is to come, and all hosts are covered at once, so parity does not help. The
process still has the folder open, and copies its files between its two starts. It does not move them: the cover may be a mistake, and go again. That leaves
some room taken beneath the mount point.

## Wrong guesses

I expected a missing folder to cost nothing once a new one took spills. But the ledger forgets at a restart what is on flash and not evicted, and so counted a
kept step's share as being in memory. It could be neither rebuilt nor evicted, and the second put of `test_pressure_ends_wait_for_mount` waited for its room.
Nodes now report such a share with `NoneInMemory`.

I also took it that the ledger's own check of its log against its folder made a note in memory needless. That check goes by the note beside the cluster file. With that folder
read-only, a test's restart dropped the later founding's memory in silence, so the memory folder has a note too.

The first version never counted a node whose flash path led nowhere. A failed device looks like that too, so `test_failed_flash_never_repaired` found that a cluster
stayed unprotected after it had repaired around one. If no mount has changed, the node now counts again once the ledger has nothing on its flash.

## What a second reader broke

Each of these has a test in `tests/bugs/mounts`, which failed first.

| Case | What happened | The rule now |
|---|---|---|
| A new job had the last one's cluster file and paths, but not its mounts | It waited for ever | A node that left nothing on a device waits 20 s for it |
| A new disk came on another mount point, by a link or a container's volume | The node waited for the old one | It waits only while its path leads beneath the old mount point |
| A node's folder was shared, and its host was replaced | It waited for the old host's mount | Mount points hold for one host |
| Nodes were killed before they had copied what a first mount covered, with flash in their own folders | Whole steps were `data_lost`, so a consumer would give them up | A folder beneath a newer mount is missing, and not deleted |
| A second founding was covered by the first one's folders, and the hosts rebooted | The first was served, and nothing named the second | A node leaves `rival.json` in the folder that it cannot go on from |
| Nodes that had been started with `--discard` later started again in their processes, with flash unmounted | Steps were `data_lost` | That consent holds for the first start only |
| A drain began while a kept step's folder was only moved (in `tests/bugs/deleting`) | The step was `data_lost` | The drain waits. That removed the last guess from `MissingFlash` |

**The new job.** Nothing tells a mount that was the last job's from one that is late, so the choice goes by what is at stake. Not waiting at all would put every planned
reboot of an idle cluster beneath its mount points. Having the founders decide, by their notes that the cluster ended empty, would lose a step that is kept for observers, since
those notes ignore it. The boot's id fails if hosts reboot between jobs. If the device comes after the 20 s, the node follows it as it follows any first mount.

**A device that is never mounted again.** The cluster serves and takes new steps with nobody, but does not say protected until the node has a device or `--discard`.
That is true, since the node cannot spill. The other choice is to fill the host's root file system unasked.

## What is left

- With a read-only folder for the cluster file, and memory that is deleted with no reboot, [a founding beneath the mount points](bugs/founding_beneath_mounts_unnamed.md) can go unnamed.
- Files that a first mount has covered need a person if the node ends before it has copied them. No later process can reach them without root.
- A node whose arena was deleted needed a restart by hand after a late mount. That was [fixed later](bugs/deleted_arena_cannot_follow_mount.md).

**Review.** Another model agrees. Files beneath a first mount are out of reach without root. They are kept, and their steps are `unavailable` and not lost.
