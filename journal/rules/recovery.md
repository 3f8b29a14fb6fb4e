# Recovery in detail

Read this if you work on recovery, or need the exact rule behind something that [Recovery](../../docs/recovery.md) describes.

## Repair

A node counts as protecting only while it answers on both its ports, holds all that it should, and has no doubt of its
flash. `sluice remove` uses the same test to judge whether the other nodes cover a dead one.

| Case | What happens |
|---|---|
| A node restarts | Before it counts as protecting, it [verifies its memory](nodes.md#restarting) and reads all of its flash. It does so in the background, starting from the step that readers ask for |
| A node is declared dead | The others rebuild its fragments in a failure domain outside the stripe. From 4 domains up, or 5 with two parities, new stripes leave one domain out for that purpose |
| Two domains are up, with two parities that cover one loss | Puts go on, with two of their three copies in one domain. One of those moves when a third domain is up |
| Steps are on flash | They [stay there](flash.md#when-fragments-move). Steps in memory are repaired first. Rebuilding a fragment reads its whole stripe, and those reads go ahead of consumers' |
| A node's flash fails, hangs or is gone, or it returns with too little memory | The others [take over](flash.md#when-fragments-move) what it cannot rebuild. It goes on with the memory that it has |
| Every node that could take a fragment is full, and nothing can be spilled | Those nodes pass other fragments on to nodes that have room. If no such node can take one, repair waits for a step to be freed |

If hosts differ in size, every stripe may need the smallest. So a backlog stops at what the others could hold at full
width after losing the largest. Stripes are made narrower if they then hold more data after such a loss. Windows may pass
that limit, and repair may then wait for releases.

A node that was repaired around may still have the only copy of a fragment on flash, if the new holder had yet to write
it. If too much of that step is missing, it is not called lost until the node has returned and looked, or is removed.
Likewise, a repeated put waits while more of the first put's nodes are dead or recovering than the parity covers, and
ends with `unavailable`.

## Voters

There are 5 voters where 5 nodes can be spread with at most two in a failure domain, 4 in other clusters of four
domains, and otherwise 3. Where two losses are covered, no domain gets two votes. Within that rule the votes are spread
over the racks, or over nine or more hosts that name none, over the fifths of their list. With `--survive rack`, the racks are the voters' domains.

Nodes that are declared dead do not count, so their votes move or are dropped. The exception is where that would give a
majority to as few domains as may be lost. The dead then keep their votes until they return or are removed.

The ledger stays whole if two of four voters lose their memory while no vote is moving. It also does if one voter comes
back with an older log, whatever else is down. After half of the voters were down, one that comes back empty counts only
once all have answered, and `sluice recover --accept-loss` ends that wait.

If the leader is cut off from nodes of several domains that another voter can reach, it hands the lead to that voter
before those nodes would be declared dead.

## Salvage

A salvage waits for every node that the most advanced copy lists as alive. Dead nodes get 3 s to answer, and their
folders do not count. The exception is a cluster with so few living hosts that a second salvage might share no disk with
this one, such as three hosts with one dead and another's folder missing. There the salvage waits for the dead too, and
counts their folders.

If a stream has ever been written out of order, or a loss was accepted, its doubt begins at the lowest number from 0
that is neither freed nor kept. Until a reader from before has been told, its release of a step that was written since
fails too. A step that was only partly on flash is kept, and is lost if too much of it was in memory.

If a cluster is restored from a backup, but one voter has a newer log or copy on disk, the cluster goes on from that, by
a salvage if need be.

## Notes of a founding

Nodes note their founding in `node.json`, and in `cluster.founded` or `cluster.founded-ID` beside the cluster file.

A cluster whose ledger is whole does not wait for missing folders. Its nodes note beside the cluster file that they have
changed folders, so that their earlier folders do not pass for current at a later reboot. A salvage that meets such a
folder waits, and names it as missing.

After an accepted loss, a node that starts with one of the missing folders joins as if it were empty. If all folders
were missing, it belongs to another founding, and stays apart. Without the notes, such folders pass for a cluster that
was restored from a backup, if they start with no later folder in reach.

| If every listed node starts empty, and | Then |
|---|---|
| No note says that the cluster has run | They found it. With a file from `sluice init`, they first give other nodes 1 s to call |
| Each was last stopped with no step unreleased, in a cluster that had no other node and no salvage | The same, since nothing was lost |
| The same, but `--discard-on-exit` discarded unreleased steps | They found it, and it may lack streams |
| The cluster file's folder is read-only or full | They wait, since nothing tells a new cluster from one whose disks are late |
| Any other note is left | They wait for their folders. After an accepted loss, a client from before gets `data_lost` |
| Spill files are left | The cluster stays down until their ledger returns, or until `sluice down --discard` |

## Streams that the cluster does not know

While a cluster [may lack whole streams](../../docs/recovery.md#streams-that-are-lost-whole), it answers for an unknown stream
as follows:

| The stream's writers | What its readers get |
|---|---|
| Say its first step, and begin there or rewind to it | No `data_lost` |
| Say it, and begin later or close the stream without a step | `data_lost` for the steps between, and from `Next` once for each consumer |
| Say nothing | The same as if they had said 0. If they begin later, the stream may only be new, so the message calls it a doubt and names `first_step` |
| Begin after a rewind | `rewound` once for each consumer, since its group may have read the discarded steps. If they say no first step, it counts as 0 |
| Have not come | `not_yet`, with a warning that the stream may have been lost |

## What waits for the disks

The voters' copies of the ledger on disk are at most a second behind. Other nodes take turns to catch up, the first
within about 2 s of a call that waits for the disks. The following wait until the ledger is synced in one more failure
domain than the parity:

- opening the first writer of a stream that is new or closed, and the first put to such a stream if it has no writer
- making, changing or ending a [subscription](../../docs/subscriptions.md) or a quota
- a rewind or a retirement, and a consumer's confirmation of a rewind or a loss. The stream's releases and new readers
  wait for these too
- evicting a step or showing its bytes on flash in `sluice status`, and releasing or aborting a step that was sent to
  flash
- a subscriber's first open of a step that was sent to flash
- the first step that a stream declares below another, and the first release after it names a new or larger consumer
  group
- a reader's first `next`, and any answer that a step or the stream is over, while one of the above is under way in that
  stream
- a salvage, and every reader's answer after it
- a vote for a node that has joined, returned, been upgraded or lost its disk, and `protected` in `sluice status`
- the end of a `drain` or `remove`, and `protected` after a node's death or removal, or after fragments on flash have
  moved

The disk of a node that has joined, returned or come with another folder counts only once enough other disks know of it.
A node that has died is counted among those others until they know of its death.

## Tests

| Fault | Tests |
|---|---|
| Every process is killed, or half of the voters are down | [`Restarts`][faults], [`StatusTest`][status] |
| Hosts are lost within the parity | [`NodeLoss`][faults], [`SpilledSteps`][spill] |
| More hosts are lost, but fewer than half of the voters | [`PastTheParity`][faults], [`Moves`][moves] |
| All hosts reboot, and some lose their disks | [`Reboots`][reboots], [`RebootTest`][staged] |
| The logs are gone, or too many folders are missing | [`LostLedger`][lost], [`MissingDisksTest`][missing] |

[faults]: ../../tests/cluster/node_faults_test.cpp
[lost]: ../../tests/cluster/lost_ledger_test.cpp
[missing]: ../../tests/sim/staged/missing_disks_test.cpp
[moves]: ../../tests/unit/consensus/moves_test.cpp
[reboots]: ../../tests/cluster/reboot_test.cpp
[spill]: ../../tests/cluster/spill_test.cpp
[staged]: ../../tests/sim/staged/reboot_test.cpp
[status]: ../../tests/sim/staged/status_test.cpp
