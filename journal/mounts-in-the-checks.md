# Mounts in the simulator and the history check

How both came to mount and unmount folders under running nodes, and what a soak of the result found.

## The problem

The fixes for missing disks had staged tests, which swap a folder while its node is off, and scripts with real mounts and no load.
The simulator checked that the ledger has one history, but no seed had a folder that was absent and came back. The history check had no mounts.
Nothing tested a mount beside rewinds, partitions, drains and dead nodes, which is where the earlier guesses had failed.

## The simulator

The code that finds and watches folders uses real paths and threads, so it cannot run in the simulator. The simulator plays its part: it gives a node what
`src/launch` would, for each place that a path may lead to, and starts the node again 0.6 to 1.1 s after a mount. So it tests what nodes and ledger make of
an absent folder, and the history check tests the launcher.

The new faults are drawn aside from a seed's other draws, so three quarters of the seeds run as they did before.

| Promise | How it is judged | Why so |
|---|---|---|
| One history | Whatever a replica reports on disk follows from the furthest so far, after each event | This check was there, and only lacked the faults |
| A waiting cluster changes nothing | From the power cut to the salvage, the ledger's copies and the fragments on flash stay as they were | Whether a cluster *must* wait depends on whom its disks call dead. An oracle for that would copy the rule that it checks |
| No ended step returns | A salvage keeps no step whose release was acknowledged to every consumer | Only rewinds and aborts were checked there. A release was left to a reader's meeting the step again |
| All on flash returns | Steps that had left memory outlast every boot, and are never reported lost, unless a loss is accepted | |
| Consent in advance waits | No loss is accepted sooner after the boot than the stated time | |

Left out on purpose: an accepted loss of all folders, which founds another cluster, and stand-in folders that count in turn and are then all hidden. The second is
more lost disks than the parity covers, and [a limit](folders-and-mounts.md#what-is-left) of a read-only folder for the cluster file.

### Wrong guesses

The first 484 seeds with mounts had 9 failures, and the next 4,948 had 4. Those that were traced all lay in the new checks or the new model.

| Seeds | I had assumed | In fact |
|---|---|---|
| 61, 539, 961, 1047 | A store that cannot list its flash says that it is still scanning | It says so only while it makes progress. The checker now knows which folders are out of sight |
| 355, 840, 11380, 19012 | A waiting node changes no spill file at all | One that has joined two flash folders finds fragments twice, and drops the second copies. No fragment may go, and no other node may write |
| 4170 | A moved flash folder harms no flash | A node stopped waiting for it once it had the fragments in memory, before they were on its new flash. That was [a bug](bugs/flash_given_up_before_it_is_rewritten.md) |
| 11402 | A new flash folder goes out of reach when the old one returns | They lie side by side |

## The history check

`--faults mounts` makes each node's folder a bind mount, in a namespace of its own. Fencing and runs already had checks. These promises of the manual had none:
a waiting cluster serves, writes and deletes nothing, and names the folders; `sluice recover` alone changes nothing; an accepted loss begins another founding, and the
old one never serves again; nothing is written beneath a mount point; a `durable` step is on flash and outlasts a reboot.

I expected nothing beneath a mount point in any case. But after an accepted loss a node gives its device up, as with `--discard`, and makes new folders there.

## Planted bugs

Each was run on seeds with mounts only.

| Plant | Caught by | Failing seeds |
|---|---|---|
| `vouch-past-the-parity` | A salvage without enough disks, or a step that is gone | None of 1,221 at first, then 5 of 230 |
| `tidy-while-waiting` | A fragment that is deleted during the wait, or one that a node lacks | 6 of 11 |
| `call-unmounted-flash-empty` | A false `data_lost` | 3 of 300 |
| `call-missing-flash-empty` | The same | 1 of 1,221 |
| `release-before-the-disk` | A released step that comes back, among others | 4 of 324 |

The first was missed because late hosts were drawn at random. Some disk that was there was then up to date, and going on did no harm.
So in a third of the boots only the disks that will be late keep up beforehand. No plant was seen to trip the check of one history before another check.

## The soak

The aim was 100,000 seeds on one commit, and it was not reached. A seed costs about 0.17 s of one core, and the soak had 12 cores of a busy machine, at the lowest priority.
A build with `-O2` and link-time optimisation was only 11% faster than `-O1`, as the profile is flat.

| Commit | Mounts | Seeds | Failed |
|---|---|---|---|
| 52ef0ccd | No | 1 to 32,000 | 3 |
| feacda14 | Yes | 1 to 5,000 | 0 |
| a12aa189 | Yes | 1 to 9,000 | 0 |
| bd877d44 | Yes | 1 to 12,000 | 1 |
| 1fa4150e | Yes | 100,001 to 139,000 | 2 |

| Seed | Commit | Cause | Now |
|---|---|---|---|
| 9980 | 52ef0ccd | Past the parity, the simulated operator did not accept the loss, since a node that had just started was named among the missing | The operator does |
| 18320 | 52ef0ccd | A rewind made its stream dormant in the same entry. The checker missed the rewind, and took its steps for lost | The checker reads dormant streams |
| 26485 | 52ef0ccd | A false `incomplete`: a rank was called lost as soon as its open was cancelled | Fixed by 9dc09ba4 |
| 9424, 106542 | bd877d44, 1fa4150e | As many disks are lost as are covered, most voters reboot, and a new node starts before the salvage. It counts as one more missing folder, so the cluster waits for an operator | [Fixed later](bugs/new_node_counts_as_missing_folder.md). It lost nothing, but its message offered `--accept-loss` |
| 122107 | 1fa4150e | With no fault, in a chain of 18 nodes that had just been founded, one rank's open took 2 s. So it missed a fill timeout of 1 s, and readers were told so | Open. The delay is not traced |

One history run stalled: `local --seed 8 --disaster-seconds 45 --seconds 40` on bd877d44. The cluster had shrunk to three nodes, where the `hoarded` stream's one process
cannot put a step of 13.9 MiB while it keeps one of 26 MiB open. Three small streams then waited behind it.
