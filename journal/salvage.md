# Going on after most of the ledger's logs are lost

**Partly superseded** by [reboots.md](reboots.md): a salvage now keeps the steps on flash.

**Problem.** A cluster that lost most of its ledger's logs refused every call for ever.

**Choice.** It goes on from the most advanced copy, and reports `data_lost` on each stream in doubt until that stream is
rewound.

Past the parity, a get should say what is lost and the cluster should go on with new steps. That failed when the wiped
nodes were most of the voters: nodes 0, 1 and 2 of nine, or any two of three. The cluster refused for ever, because
[what is left may lack acknowledged calls](ledger-replication.md#when-a-majority-of-the-logs-is-gone).

Eras are now drawn at random, and `ledger.seen` is gone.

## What to keep

| Option | Verdict |
|---|---|
| Go on from the best copy as it is | Not built. It skips steps silently |
| Keep the steps that are whole, and mark the rest | Not built. A lost entry may have rewound or aborted any of them, and then the right bytes are a wrong answer |
| Tell nobody if the leader survived | Not built. The lost majority may have elected another leader unheard |
| Drop every step, keep the nodes and each stream's first step in doubt | Chosen |

A stream then takes no puts until it is rewound. Merely reopening its writers would let ranks resume at different steps,
and would not say where the gap ends. A rewind does both, and a model that restarts from a checkpoint makes one anyway.

Everything that the ledger counts jumps to the next multiple of 2^44, an *era*. So the existing comparisons do the fencing:
a replica that was ahead takes the snapshot, keepers drop the old generations, clients take the new map, and a handle's
epoch shows that it is from before, even for a stream of which no survivor has heard.

## When it is proven

A refounding asks a quorum of one membership. That cannot serve here, since the surviving log's membership may itself be
stale. So a salvage needs the grant of every node that the best copy or the cluster file lists, bar the dead that had no
vote, and none may be led. Each gives up its seat first, so no earlier group can commit again. The loss is judged on
those frozen answers: most of the electorate is empty, or a replica is ahead of every log.

A former voter's old file knows few nodes, and if those were wiped long ago it could salvage beside a healthy group.
Such a file has usually saved that a later commit exists, so unless some running process has followed a leader, a salvage
also waits for a copy that reaches that commit.

With all the voters wiped there is no log, only replicas. Those nodes look into it one at a time, by id, so that an
outage does not have every node ask every other. The copy is worked on beside the replica, so the one node that salvages
holds the ledger twice for a moment.

## What the simulator found

The fault wipes a majority of the voters, or all of them. In 60% of cases it first cuts the other nodes off, so that
entries really are lost. The checker fails any salvage outside that fault, and any step that a consumer passes without
having been told.

| Finding | Fix |
|---|---|
| libraft prints two log positions into 64 bytes as it starts, and an era's 14-digit numbers overran that. 5 of the first 1,500 seeds aborted | It starts on small stand-in terms, and the real ones are written in afterwards |
| A ballot from a node with no log was dropped as malformed | It is valid |
| The best log was a former voter's, and named a node since removed, which was awaited for ever. 2 of 6,000 seeds | Removed nodes are not awaited, and the new voters are any three that granted |
| A reader was told for ever of a lost step that its group had given up, since the release of a lost step did nothing. 2 of 12,000 | The release takes the usual path |
| A survivor had heard of a commit that it never got, and was taken for an old file. 1 of 12,000 | A process that has followed a leader vouches for the copy |
| The only survivor had missed a node's removal, and waited for that node. 1 of 12,000 | None: silence proves nothing, and the status names the node. The fault now spares a node that knows the map |

The fault also leaves out two cases that the guarantees then listed as limits: a stream that no
survivor knows, and the wiping of every node in the cluster file. One seed met the second, and founded a new cluster.
It also makes no rewind while the survivors are cut off; `salvage_test.cpp` covers a lost rewind and an unknown stream.

With the fault added to every plan, 12,000 seeds pass, with 10,642 salvages among them. As a check on the checker, not
telling new readers of the gap fails 6 of 1,000 such seeds with "a step was skipped".

## What a second reading found

| Finding | Fix |
|---|---|
| With steps 3 and 4 freed and step 6 live, the first in doubt was 6. After a rewind to 6, `Next` passed over a lost step 5 in silence | After consecutive freed steps, the next number is in doubt. Taking the lowest unfreed number would be always right, but says 0 or 1 for every stream that starts late or strides, so the rest is a stated limit |
| A reader that had heard of a lost rewind was told the first step in doubt as of before that rewind | Its epoch shows the rewind, and it is told step 0 |
| **A salvage with no uncovered loss.** A voter goes down, new nodes join and take the votes, and the other old voters are wiped one at a time. After a restart of all, the three founders start first. That looked exactly like two of three wiped while the third restarts | A node with no log saves one index that it has followed, so it no longer passes for freshly wiped. The index counts for nothing but holding a salvage back, since it may be from an earlier cluster. A delay for late starters was not built: it would prove nothing |

The simulator makes neither out-of-order steps nor lost rewinds, so `salvage_test.cpp` covers the first two.
`staged/salvage_test.cpp` plays the third, and shows that the checker fails a salvage that it was not told to allow.
