# A backlog's records leave the ledger

## The problem

Every node kept every put of every live step. A backlog of 16,384 ranks was refused with 13% of memory in use, and more nodes did not help. Between machines,
20,480 ranks on 128 nodes stalled for 87 s behind six unread steps. A larger `--ledger-memory` only moved the trouble, since every timeout grows with the ledger: at 1.2 GB,
a frozen node was declared dead after 16 s.

## The choice

A complete step that nobody is about to read has its records, its **catalog**, cut into pages. Five nodes keep each page as a file, and the ledger keeps the pages' checksums
and a sum for each node. Whoever needs the records has them **brought back into the ledger, through the log**. [The manual](../docs/limits.md#the-ledgers-memory) has the details.

That last part is what made the design small enough to finish. Locating, judging a repeat, adopting, taking back, writing off and draining all run as before, on a catalog that is whole.
The new code is a cache: when something leaves, how it returns, and how users take turns.

## The designs

Only the last was built this time. The first two [had been built before](spreading-the-ledger.md), without their handling of faults. I judged the others on paper.

| Design | Why not |
|---|---|
| Groups: three nodes hold the puts of a range of ranks | Spreads unfinished steps too, so it is the only one that also cuts each node's work. But each group needs its own election, copy on disk and salvage |
| Excerpts: a tenth of the nodes stay whole | The whole nodes fill as before, so the backlog stops at the same depth |
| Catalogs as striped data in the store | See below |
| Each node fetches a catalog into a cache of its own | The ledger could no longer judge an adoption or a repeat, so commands would carry evidence. Moves would pile up in the ledger, at 50 to 200 bytes each, until the catalog was written anew. After a death every node needs every catalog anyway |
| Each node keeps the placements that name it | A put names a dozen nodes, so on 16 nodes each would keep three quarters. A reader's gateway would have to ask them all |
| **Pages in files, back through the log** | Chosen |

Striped data looked simplest, since repair and spilling exist for it. Going through the faults changed my mind:

- A stripe has at most two parity fragments, so with `--parity 2` a catalog would be no safer than the data. One lost stripe would then take a whole step.
- Adding a put to a step that is on flash grows the shares, so the step would stop being durable for a while.
- A node evicts its share as soon as that is synced. The data could be on flash and out of memory while the catalog's nodes had no flash, and a reboot would lose a step that used to survive.
- A stripe wider than the data's blocks drains and repairs that the data alone would allow.
- Repairing the catalog's fragments buys nothing. The fault that loses one also moves the step's fragments, which changes the catalog.

The last point answers what repair does to a table that "never changes": it ends that edition. Editions are never mended, only replaced. And every node already has the catalog when it is cut, so holders write
their pages from their own replicas, and nothing crosses the network.

Pages stay in memory when their step is evicted. They are about as large as the store's index of that step, which stays too, and otherwise a failing state folder would stop reads that work today.

## Rules that the faults needed

| Rule | Without it |
|---|---|
| A holder deletes an edition from disk only once its end is on disk | A salvage goes back to a state that needs those pages |
| An adoption names the catalog's last return | One is refused while the catalog is away, its node drops the copy, and a late repeat succeeds |
| A keeper compares a sum of its fragments' names, not only their bytes | An older disk with as many bytes passes for whole |
| Calls and repair may each always have one catalog back | A full ledger is emptied only by reading, which needs a catalog |
| A catalog in which nothing moves gives way after 3 s | One repair that has no room holds up all others |
| Holders list and scrub their files | Files that are deleted under running nodes are missed until a reboot, when they are needed |

## Measurements

All are single runs on one machine of 32 cores that was busy with other work, in a build with `-O1`. Release 0.3.0 was a release build. So the sizes mean more than the times.

Eight clients put steps of 16,384 ranks and 4 KiB a rank, with no reader. I took each node's anonymous resident memory and its page files at 12 steps and at 60. Then I froze the leader, and read everything after the repair.

| | 16 nodes | 128 nodes | 0.3.0 on 16, with `--ledger-memory 600MiB` |
|---|--:|--:|--:|
| Median heap at 12 and 60 steps, MiB | 17.7, 25.2 | 17.8, 20.0 | 45.4, 144.5 |
| Mean page files, MiB | 2.2, 12.5 | 0.27, 1.56 | |
| Both, for each further step, MiB | 0.37 | 0.073 | 2.06 |
| The replicated part, as counted, for each further step, KiB | 13 | 43 | |
| Declared dead after, s | 5.2 | 5.2 | 7.5 |
| Protected after a further, s | 15 | 25 | 3.3 |
| Reading all 60, s | 7.9 | 12.3 | 6.1 |

So a node's part falls fivefold from 16 nodes to 128. Most of the heap's growth is probably the store's index, which was always spread.

| Other cases | Before | Now |
|---|---|---|
| 20 unread steps of 16,384 ranks on 12 nodes of 2 GiB | Refused with 13% of memory in use | No refusal, at 40% |
| 200 steps with 1 MB of attributes each, on 18 nodes: a frozen relay and leader are declared dead | After 16 s | After 5.0 and 5.2 s |
| 100 steps of 4,096 ranks on 8 nodes of 128 MiB, with 512 MiB of flash each | Not run | All taken, with 82% of flash in use |

I also changed how long the leader waits for a node. Its margin of 4 s used to come on top of twice the slack. Now the slack uses up half of that margin first, so the wait is 5 s up to a ledger of about 200 MiB.
The backlogs above do not need this, but four steps of the largest job that are being filled or read would.

## What I got wrong

- I put catalogs away once the ledger was half full. A stream whose steps are numbered 0, 10, 20 must stop at half, so it stalled just below the trigger. The trigger is now three eighths, or any step that waits for the ledger.
- A repaired catalog waited out its lease before the next could come. On 16 nodes the repair above took 42 s. It now gives way as soon as the ledger shows that its fragments have moved, and repair may use more of the ledger. The two together gave 15 s.
- Once the backlog's loan had reached three quarters of the arena, its next steps went on borrowing as if each were a stream's second. A backlog of nothing but attributes took nearly all memory. The limit now holds for the loans together.
- One seed in 8,000 ended with a subscriber that a full ledger refused for good. Unlike a writer, it neither had freed steps forgotten nor borrowed. It now does both.

## Steps that are too small to leave

A backlog of steps with under about 60 puts still stopped when the ledger's own share was full, which is a fortieth of memory.

| Design | Verdict |
|---|---|
| Send small catalogs away too | Not built. By the ledger's own count, a step of 48 puts on 12 nodes would fall from 17 KiB to about 12, for five synced files |
| Put runs of steps away together | Not built. It alone would bound the ledger, but every rule that walks a stream's steps would have to do without some |
| Let any number of small steps use the steps' loan | Not built, though it is ten lines. That loan never falls while some step is filling, and with many streams one always is. A stream numbered 0, 10, 20 would borrow twice what it uses |
| **Widen the backlog's loan to every step that cannot shed more** | Chosen |

Such a step is *settled*, and every complete step is now either settled or able to leave. The loan covers its own records, and the declarations, tilings and lists that any settled step refers to.
Those have a second count of references for that. Charging them to the first step that used them would go wrong when ensemble members share a declaration, and that member is read first.
The loan now also covers a step's share for each node, which had stayed in the ledger's own budget even while the catalog was away.

On 12 real nodes of 160 MiB, 155 streams of 48 ranks put 4 KiB a rank with no reader. These are single runs:

| | Steps taken | Stopped by | Data on node 0, MiB | Highest resident memory, MiB |
|---|--:|---|--:|--:|
| Before | 454 | The ledger | 15 | 139 |
| After | 2,207 | Memory | 73 | 135 |

The price is that the replicated ledger grows with such a backlog, and the nodes' timeouts with it. I took a slower failover over a stalled model.

At first the loan was admitted as a part of whichever step asked for room next. So a healthy stream's oldest step paid for another's backlog, out of its own window and the reserve for a lost host.
With flash nothing stopped that: on 5 nodes of 96 MiB, a stream that had declared six open steps was refused its sixth. The loan now has a rule of its own, and takes only what all windows leave.

Quotas saw only the loan's next rise, and a cap of 16 MiB let 60 MiB be borrowed. They now count their streams' part of it. Counting it as memory that steps hold was not tried, since a backlog that goes on through flash
would then fill the windows of other streams under the same prefix. It is charged only to a step that lies beyond its stream's window.

## Repair, several catalogs at a time

A catalog's repair is a chain of waits: its pages return, an audit notices, fragments are rebuilt and adopted, the leader cuts it, the disks sync, and the leader puts it away. On small nodes two limits made that chain run for one or two catalogs at a time.
Repair could use only the ledger's own budget, and only a quarter of that could be on its way out. Repair now borrows spare memory for up to 64 MiB of catalogs, and as many may be leaving.

These are for the 60 steps above on 16 nodes of 1 GiB, from the declaration of a killed node's death until `protected`. They are medians and ranges of three runs, in release builds on a quiet machine of 32 cores.

| | Before | After |
|---|--:|--:|
| Time, s | 9.4 (8.7 to 9.6) | 3.1 (2.7 to 3.4) |
| CPU of a node's control thread, s | 2.7 | 2.0 |

The control thread's 2 s are the roofline of this design, since every node applies every adoption and walks every catalog. The two limits were not measured apart.
Release 0.3.0 took 3.3 s with the whole backlog in its ledger, but that was another day's single run on a busy machine. The 128 nodes were not measured again.

## What is left

- The ledger still grows with the depth: by 3 KiB a step, 0.3 KiB for each node, and 5 bytes for each consumer rank. By that count, the wait for a dead node passes 6 s behind some 6,000 such steps on 128 nodes.
- Small steps, and the lists of arrays in declarations, stay on every node. By the ledger's count, the wait for a dead node passes 6 s behind some 18,000 steps of 48 puts. That needs runs of steps put away together, and snapshots in parts.
- While the ledger is full and cannot borrow, an export waits out each catalog's lease, which is half a second a step.
- Cutting a catalog, summing it and taking it back each walk the whole step in one entry, on every node's control thread.
- Every node still applies every commit. Groups remain the answer to that.
