# A missing disk is absent, not lost

**Problem.** A node whose `--state-dir` is unmounted looks like one whose disk is destroyed. Release 0.3.0 went on by itself when more such folders were missing than the
parity covers. It [withheld](withheld-steps.md) the steps, let returning disks [bring](brought-steps.md) others, and merged [rival histories](rival-histories.md).
Each of those was a better guess than the last, and each bred bugs: at that release, four of the eight open bugs that lost or revived a step were in those 1,191 lines.
Scripts with real mounts then showed a [released step coming back](bugs/second_salvage_revives_released_step.md). A model that rewinds to its checkpoint at each start
also turned a late mount into a loss, since any rewind deleted the withheld steps.

All of these need two histories, and there were two only because a minority of the disks could accept changes.

**Choice.** A salvage that lacks more disks than the parity covers waits, and so does a founding over a note of an earlier one. It names the folders, and goes on when
they return, or when their loss is accepted. The code for withheld steps, brought steps and rival histories is deleted.

## The promise that this narrows

The manual said that a salvage, and a founding anew, need no operator. That now holds only within the parity. Every fault that the parity covers, a reboot of all hosts with
their disks, and a new job's start still need nobody. Past the parity someone must speak, then or in advance.

[The earlier entry](withheld-steps.md#options) rejected this with one line, that a salvage is promised to need no operator. That put a promise of convenience above two
promises about data, which it could not keep beside it. A cluster that goes on past the parity has no step to serve anyway, so all that waiting costs is new work.

## Why any two salvages share a disk

An entry counts as on disk once one more failure domain has it than the parity covers, and nothing is answered after a salvage until the salvage is on disk. A later salvage misses
at most as many domains as the parity covers, so it meets one of those. My first guess was that refusing was therefore enough. Working through three hosts showed three holes.

| Hole | Rule |
|---|---|
| Node 1 runs with a stand-in folder, and a release reaches only that and node 0's. At the next boot node 1 has its own folder and node 0 has none. Only one disk seems missing | A disk that has replaced another counts only once enough of the disks that were known before have that news |
| Two of four hosts are dead. Each living host's folder could go on with one dead host's. The old rule stopped waiting for the dead at half of the domains | If no more living domains are intact than the parity covers, every dead node's disk counts like any other |
| A dead node's disk is counted on, but that node goes down again before it has written anything. A second salvage counts on the same disk, and learns nothing from it | The salvage lists that node's death as news, so nothing counts as on disk until the node has it |

`AnyFoldersTest` reboots 3 to 5 hosts for 16 turns, each with either of two folders, with hosts down and disks hung around the salvage. It and every seed of the
simulator check that all that any replica reports on disk is of one history. Its first version passed 200 seeds, and also missed a planted hole: folders drifted so far that the cluster
seldom served. Once a refused change was usually undone, 4 seeds of 200 brought released steps back, and after the first fix 1 of 800.

| Hole | Rule |
|---|---|
| A salvage reached one old disk and one stand-in, so it never counted, and another went on. Later those two met again, and each was the disk that their copy listed | A salvage counts a new disk, or does without a dead node, only if its copy knows that news to be on disk. `protected` waits for one more round of writes, so that a covered loss still needs nobody |
| The dead node whose disk had been counted on rejoined, and died again before it wrote anything. It no longer counted among the known disks | It counts until its death is on disk |

One case remained, which no rule on these disks can close. If more disks than the parity covers are replaced at once while the ledger is whole, the cluster goes on with the few that know of it. Should all the
old folders return at a reboot at which those few are missing, they are byte for byte what a cluster that has lost one disk would have. The note beside the cluster file
[now tells them apart](bugs/replaced_folders_revive_released_step.md). Where nodes cannot write that note, this is a cluster that was put back.

**Cost.** If a second host stops just after another has come with a new disk, calls that wait for the disks end with `unavailable` until it is back or removed. That is two faults at once.

Not built: having each granted ballot carry the ids of the disks that it replaces. It closes the first and third holes for salvages, but not a disk that is replaced while the ledger is whole.

## What an accepted loss does

It keeps no step, since the missing entries may have ended any. It begins a new founding, which records the one that it gave up, and its indices and era leap by 64 salvages.

| How to bar the missing disks | Verdict |
|---|---|
| A list of barred ids in the ledger | The barred copy may have the higher index, and a salvage would fetch it in place of the copy that has the list. Every path that takes a snapshot would need the check |
| Only a new founding, kept apart from the old | The nodes that take part in the salvage are still of the old one, and could not be sent the new. A folder that is mounted late would keep its node out until it was cleared by hand |
| Only the leap | Two accepted losses, on different sides, could not be told apart. Nor could barred disks that start with none of the others |
| Both | Chosen. A barred copy is simply an old one, which every path already handles. Two unrelated acceptances keep apart. The note beside the cluster file names the new founding, so barred disks do not go on alone |

Without a writable note, barred disks that start with no node of the new founding in reach do go on, until they meet one. Nothing on them can say otherwise.

The operator's word may cover silent nodes, which ends [the wait of an empty voter](bugs/empty_voter_waits_for_silent_one.md). If the parity covers those, it is an ordinary salvage, and the
steps on flash stay. More than half of the living nodes must answer, or a command that reached a node which is cut off would split the cluster.

Consent in advance covers no silent node. Any node that is cut off looks into a salvage after 2 s, so with that consent each would have founded a cluster of its own. It also deletes no file, and sets each older
copy of the ledger aside, because nobody has looked. Release 0.3.0 gave such files up when flash was full. Now they stay until `sluice forget`, and can keep puts waiting.

## Stores that 0.3.0 left in those states

They were first converted as a loss that was accepted in advance, which [lost steps that 0.3.0 would have handed back](bugs/upgrade_leaves_withheld_steps_lost.md). That entry has today's design.

Each node shows a salvage the last entry that its folder knew to be on disk, and a salvage whose state has not passed it waits too. My first version read that from the node's state,
which the node that coordinates has just replaced by the furthest one. It failed in 30 seeds of 30.

## Found on the way

A node that returned with a later folder to a cluster that had been put back gave its state to the nodes that had subscribed to its last process. The cluster then declared all its nodes dead. It
happened in 12 of 30 seeds, and in 0.3.0 too, whose test ran three seeds that passed. A node now feeds nobody until it has joined, or has heard a leader of its own history.
