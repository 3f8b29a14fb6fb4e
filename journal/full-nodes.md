# Faults on nodes of real size

**Problem.** Nearly all tests used nodes of under 2 GiB, and the target has 200. Four costs grew with what a node holds: its start, its restart, each audit during a repair,
and the repair of a node that returned empty.

**Choice.** The arena is allocated and verified behind a node that serves. Audits and plans have cursors. Other nodes rebuild for an empty one, and each client shuffles its ring.
[The manual](older-figures.md#full-nodes) has the present figures. All runs shared 32 cores with other work, at a load of 25 to 250. Release 0.3.0 was a release build, and the new code `-O1`.

## Start and restart

I first timed the kernel on a file of 8 GiB in `/dev/shm`, in seconds on one thread and on four.

| | Huge pages | Small pages |
|---|---|---|
| Allocate | 17.5 (the machine's first use of that memory, I assume), 0.38 | 3.8, 4.3 |
| Page in | 0.003 | 3.7, 1.0 |
| Touch a header every 256 KiB | 0.015, 0.005 | 0.18, 0.05 |
| Find the holes | 0.002 | 0.14 |
| Unmap | 0.005 | 1.2 |

More threads alone would not do, since small pages are allocated no faster by four. Headers alone are cheap enough that a saved index, and so a new format, was not needed.
The ledger's loan already kept holes out of use, filled them, and reported a full file system. So the rest of a new arena is simply a loan that nobody wants.

| Until the node has joined, s | 0.3.0 | Now |
|---|---|---|
| First start with 2, 8 and 24 GiB | 1.93, 0.92, 3.27 | 0.16, 0.50, 0.16 |
| Restart with 1, 4 and 6 GiB held | 0.13, 0.30, 0.42 | 0.12, 0.10, 0.12 |
| Restart with 500,000 fragments | 0.52 | 0.20 |

Three things had relied on the check at the start. A repeated store was acknowledged for any copy that was held, so it now verifies that first. A damaged link of a scattered record
could claim a sound record's place, so a clash falls back to verifying everything. And the simulator took the late discarding of a bad copy for an eviction, in 10 seeds of 1,000.
It now excuses a copy that was unverified, on a machine that it has damaged. The arena's size could not change, or older arenas would not open, so repair got no more heap.

## Cursors

An audit counts what the store holds, and a sweep walks the placements. The list of misplaced fragments is gone: the sweep's cursor moves only when a rebuild may start.
A count that spans turns is no snapshot. A copy that was foreign when it was seen may have been adopted by the end, so copies are judged at once.
Sums vouch for a spill or a loss only if nothing moved meanwhile. In the simulator a turn may be a single fragment.

| Longest turn with 88,000 fragments a node | ms |
|---|---|
| 0.3.0 | 54, and 25 turns over 20 |
| Cursors | 4.9 |

I had thought that rests between sweeps kept steps from starving each other. Seed 6296 showed steps that could not move using up every turn ahead of one that could. Those now come last.
With 1.9 million fragments of 4 KiB on each of four nodes' flash, about two thirds were rebuilt after three minutes, when I stopped the run. Its turns were not read.

## An empty node

| Option | Verdict |
|---|---|
| More threads on the node | Its link still carries eight bytes for each |
| The others adopt everything, as from a dead node | It needs their room. Among ten full nodes it would take a ninth of the backlog's |
| **The others rebuild, and send the fragment** | No room and no ledger entries. It cannot pass the one link |
| **And they adopt, in a large cluster with room** | The node takes the oldest steps and they the newest, until they meet. 2 to 10% are rebuilt twice |

| Nodes and links | Change | MiB/s | Of what the links allow |
|---|---|---|---|
| 10 at 1 Gbit/s | 0.3.0 | 3 | 2% |
| | Helpers, and no giving way on idle links | 85 | 56% |
| 10 at 250 Mbit/s | The same | 29 | 78% |
| 32 at 250 Mbit/s | And adoption | 28 | 24% |
| | And shuffled rings, and each node's sweep begins at another put | 56 | 47% |
| 32 at 125 Mbit/s | The same, with twice the data | 35 | 60% |
| | With 768 clients, not 128 | 43 | 73% |

The changes of one row were not measured apart. In 0.3.0 the node used only a fifth of its own link, because repair aimed for a short queue even with nobody to give way to.
About a second of each run is the node's start and the wait for protection, which is why slower links look better.

I expected adoption alone to scale, and it gained nothing. A stripe was nine neighbours on one ring, so the next node had a part in eight of nine stripes, and its link set the pace at any size.
Each client now orders the domains in its own way, in groups of 32, for heavy puts only. Those were scattered over 64 nodes already, and a client keeps as few connections as before.
With few clients some node is still in too many stripes. The price is that more pairs of nodes share a stripe, so two losses at once, which one parity does not cover, more often cost a step.

It costs no stall. Eight hosts put 512 MiB a step to 32 nodes with links of 250 Mbit/s. These are medians of eight steps, in ms.

| Clients | One ring | Shuffled |
|---|---|---|
| 128 | 372 | 369 |
| 16 | 417 | 377 |

### Few clients

At 60% of all links, the busiest node's link was 86% used. It had 1.44 times its share of the lost node's stripes. With one parity each of the eight must send,
whoever rebuilds, so only placement can help. Wider arcs would cost every client connections. But a client that has drifted round the whole ring has used every node, so it now shuffles anew for each lap.
For one client that places 200 GiB on 32 nodes, the busiest partner fell from 3.16 times the mean to 1.12.

The run above gains nothing from that, since each of its clients puts a ninth of a lap. I tried it once with the drift scaled down as its fragments are, which stands for nodes that hold 4 GiB.
It reached 72%, and 3.0 times the rate of ten nodes. That is about one lap, so the gain is the drift's and hardly the new shuffle's. I did not keep that scaling: it does nothing for usual fragments.

## The last whole turns

| Turn | Before, ms | Now | How |
|---|---|---|---|
| An eviction | 217 | 4.0 | It runs on a repair thread, as a large free does |
| Finding what to read ahead | 16 | 4.1 | A cursor |
| A status with two nodes absent | 6 | Under 2 | A cursor, with pauses |
| Keeping a lost step's files | | | A cursor. Not timed |
| A catalog's summary | 30 | | 262,144 fragments an entry. Not timed apart: no turn of a repair of 354,000 fragments a node passed 11.7 |

The first three are of one step of 1.8 million fragments. A status could have judged a large step by its failure domains alone, but `sluice remove` trusts that answer, so it stays exact.
Sums that are kept up at each commit would have made the summary free, at a cost to every put. Now the leader repeats its command, and the record says how far the summary has come.

## Four nodes at once

Nothing was built for this. In 0.3.0 killing them stalled a step for 0.99 s, and now for 0.44. One of three runs in which they fell silent added 1.07 s, at a load of 130, and was not traced.
Turns there reached 33 ms. Samples showed the summary of a catalog that is put away, and a search of a put's moves for each fragment, which is now made once a stripe.
