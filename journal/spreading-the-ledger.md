# A ledger for 131,072 ranks

## The problem

Every node holds and applies every rank's lease, boxes and puts. At 131,072 ranks that was counted as 309 MiB for two steps, so
`headroom.json` needed `--ledger-memory 1GiB` on each node, and `crowd.json` was refused at 34,187 writers. The aim was for a node's
metadata and work to fall as nodes are added.

## The choice

The ledger is still whole on every node, so **that aim is not met**. Its records are packed to about a third, it
[borrows](ledger-loan.md) from the arena, and each gateway's commits are combined. Both workloads now run with default settings. The records of a backlog [were spread later](catalogs.md).

Two designs in which most nodes hold a small part were built far enough to run, though not to survive faults. They do cut a node's
metadata and work, by three times or more. But a step gains only 6 to 10% over combined commits, with five nodes on two cores, because
[the bytes then set its pace](headroom-step.md). On one crowded machine it gains up to 20%. Each would need a new protocol for recovery, and one would weaken a promise.

## The designs, on running clusters

| Design | How it works |
|---|---|
| Whole | Every node applies every commit |
| **Combined** (chosen) | A gateway says the stream, the step and each receipt once for a run of commits. It is 70 bytes a put in the log, not 143 |
| [Groups](alternatives/spreading/2-table-in-groups.patch) | Each three nodes hold the puts of one range of ranks. Their head checks a commit, copies it to the others, and has the ledger count a tally. The ledger has a step's summary, with each group's bounding box. A reader's gateway asks the groups that its boxes meet |
| [Excerpts](alternatives/spreading/3-excerpts.patch) | The voters and a tenth of the nodes stay whole, and those others are the only gateways. The rest are sent each step's summary and the placements that name them |

Between machines, 250 nodes ran five to a machine on 50 machines of two cores, with the ranks on 14 of four. That is a quarter of
`headroom.json`'s machines and bytes, but with all its 131,072 producers, each putting 20 KiB. Each figure is one run of 6 steps, all
verified, on two sets of machines. A node's figures are from the first set.

| Between machines | A step, s | The first, to put | To its last read | A node's control thread, ms a step: median, most | Its heap, MiB: median, most |
|---|---|---|---|---|---|
| Whole | 2.64, 2.48, 2.78 | 4.6, 4.7, 4.5 | 6.9, 7.2, 6.8 | 242, 553 | 57, 112 |
| **Combined** | 2.46, 2.43, 2.20 | 4.1, 4.9, 4.3 | 6.0, 6.2, 6.4 | 207, 394 | 56, 92 |
| Groups | 2.07, 2.37 | 1.6, 2.0 | 3.8, 4.1 | 72, 231 | 16, 23 |
| Excerpts | 2.16, 2.10 | 2.8, 2.5 | 5.0, 4.5 | 35, 532 | 2, 99 |

On one quiet machine of 32 cores, `crowd.json` ran 6 steps on its 128 nodes, the four in turn. With excerpts, 21 nodes were whole.

| One machine | A step, s | The first, to put | CPU of a run, s |
|---|---|---|---|
| Whole | 6.3, 6.3, 5.8 | 6.4, 5.6, 5.1 | 974, 857, 808 |
| **Combined** | 6.4, 6.0, 5.5 | 5.7, 5.0, 4.6 | 860, 815, 771 |
| Groups | 4.9, 4.8, 4.5 | 2.9, 2.9, 2.6 | 526, 513, 483 |
| Excerpts | 5.1, 4.7, 5.2 | 3.4, 2.9, 2.8 | 498, 443, 468 |

Both tables flatter the last two designs, since several replicas share each core, and since those leave out the work below. A replica
takes 0.17 s of one core for a step of 131,072 puts, and 0.65 s for the first. Where a node has a machine to itself, that is about all the CPU
there is to save.

| Design | What it lacks |
|---|---|
| Groups | Overlap between two groups' ranks is not checked. A keeper knows no placements, so nothing is repaired and no stray is dropped. A group has no election, no copy on disk and no salvage, and a repeated commit is not judged. Leases are still on every node |
| Excerpts | A thin node cannot become a voter or a gateway, does not adopt or spill, and shows no streams in its metrics. It could not witness a salvage either. Today any one surviving node's state lets a cluster go on; with excerpts it would have to be a whole one. The loan would still be taken from every node, since any may be promoted |

Groups are the only design in which no node holds everything, and they halve the first step. They are where to start if the ranks grow
tenfold again. Excerpts are much nearer to safe, but the whole nodes are as large and as busy as before, and each commit waits for them.

The combined runs used [a first version](alternatives/spreading/1-combined-and-checked-once.patch), in which a replica also checked the stream once for
all of a combination. It applied a step in 155 ms, against 174. The version that was kept separates the commits again and has a few bytes more for each,
so that no rule is written twice.

## A placement as a cycle

A placement takes 4 bits a fragment, so its size grows with its put. [The alternative](alternatives/spreading/4-placement-as-a-cycle.patch) keeps a put on one arc of
nodes, and stores one turn of its stripes and then the exceptions, if that is shorter. On 50 machines with a node each, 56 ranks put 209 MB each for 4 steps:

| Nodes of a put of 900 fragments, bytes | Least | Median | 90th percentile | A step, s |
|---|--:|--:|--:|--:|
| Four bits a fragment, as counted | 478 | 478 | 478 | |
| A cycle, with each fragment sent to a node that is ready | 298 | 478 | 478 | 4.9 |
| A cycle, and no choice of ready nodes | 103 | 120 | 392 | 4.7 |

Under load, nine puts in ten had so many exceptions that the cycle was no shorter. It is short only if a put ignores which nodes are ready. That cost nothing in
this one run, but the choice [is worth 5 to 20%](flow-control.md) of a put's time elsewhere, and late fragments still move. With the cycle, decoding also took two fifths
of a keeper's audit. So four bits stay: 4.3 MB for the real step, or two millionths of its bytes.

## How I measured

Packing came before all that.

[A program](trials/ledger_scale.cpp) feeds one real replica the entries of six steps, with the ranks in random order, and no network.
It builds at 08ccc9f too. Times are the thread's CPU time, the median of three runs on a machine that was busy with other work. Single
runs differed by up to half. Memory is for two live steps.

| 131,072 ranks on 1,000 nodes | First step, ms | Later step, ms | Longest entry, ms | Heap, MiB | Counted, MiB | Snapshot |
|---|--:|--:|--:|--:|--:|---|
| 08ccc9f | 1,182 | 165 | 81 | 106 | 309 | 25 MiB in 92 ms |
| Packed (chosen) | 702 | 131 | 26 | 40 | 112 | 13 MiB in 21 ms |
| Packed, and holding an eighth of the ranks | 47 | 11 | 8 | 5.3 | 14 | 1.7 MiB |
| Packed, and holding a 64th | 4.2 | 1.5 | 4 | 0.7 | 2.1 | 0.3 MiB |

The last two rows apply the real rules to one group's ranks. They were my model of groups before those were built.

A profile showed that waiting for a put's four look-ups was its largest cost. So a replica decodes 16 commands, prefetches for
all of them, and then applies them. Its gain by itself is not established. Three alternations gave 113, 117 and 108 ms without it, and
117, 118 and 75 with. My first version did nothing at all: GCC removed the loops, since a prefetch has no effect.

## What packing is

| Record | Before | Now |
|---|---|---|
| A fragment's node | 2 bytes, and a search of the receipts | 4 bits into the put's dozen nodes, whose receipts are checked once |
| A box | 120 bytes for each array that had it, unless the rank had only one | Its varints, once for all arrays, puts and steps |
| A lease | A tree node with a host's name | 24 bytes, on a page that shares names and sessions |
| A look-up table | A map, with each key again | 4 bytes a bucket, into the records |
| A put's contents, and a rank's last seal | 128 and 64 bits | 64 and 32 bits. They only tell a retry from a conflict |
| The index of boxes | Trees that were split anew at each merge | Runs in Z-order, merged in one pass |

These went in together, so each row below is the case that isolates one of them best.

| Case | 08ccc9f | Now |
|---|---|---|
| 8.6 million fragments: a step, heap, count | 183 ms, 36 MiB, 239 MiB | 56 ms, 10 MiB, 56 MiB |
| 64 ranks with 256 boxes in each of 100 arrays: first step, heap | 6,650 ms, 341 MiB | 12 ms, 1.2 MiB |
| 65,536 boxes that change at each step | 118 ms | 36 ms |
| 262,144 such boxes | 609 ms | 170 ms |

## Packing, between machines

There were 200 staging machines of two cores and 56 rank machines of four, with 2 ms between them. The build was this ledger on top of
259de7d. Each figure is one run of 8 steps, all verified.

| `headroom.json`, 1,000 nodes | 08ccc9f, `--memory 1280MiB --ledger-memory 1GiB` | Now, `--memory 256MiB` |
|---|--:|--:|
| A step, s | 3.4 | 2.7, and 3.0 over 18 steps |
| The first, until its last read, s | 9.2 | 7.5, and 8.4 |
| The largest node, MiB | 510 | 214 |

The bare step for these bytes, with puts and gets at once, took 1.0 s. It adds an eighth for parity, where these puts of 80 KiB are
mirrored. An earlier set of machines ran the same workload in 1.7 s [with the old ledger](scale.md), so sets differ by a factor of two.

Over 8 s of the longer run, a node's control thread took 9 to 11% of a core, and the busiest that I looked at 23%. The machines' own
network tunnels took more than their five nodes together, and a rank machine was 70% idle. From outside, the median machine was 75% busy
and the busiest 94%. So no thread was saturated. [A timeline](headroom-step.md) later showed what the step waits for. The nodes also shunned each
other about a thousand times in these runs, though none was sick. Some steps took twice the usual time, and that may be why.

## 8.6 million fragments

On 64 of those machines, 4,096 ranks put 31 GB a step in fragments of 4 KiB, which is about 8.5 million. Three steps verified, at 6.9 s
each. [A patch](trials/control-holds.patch) logged each turn of the control loops. Over all nodes, 38 turns took more than 50 ms of CPU,
and the longest 79. By the clock, on two busy cores, 352 did. The target was none.

A replica by itself never took over 7 ms for an entry of this size. A profile on one machine pointed at the node's own 134,000
fragments: the store's drop of a step, and the keeper's audit. The drop now sorts by radix and frees neighbours as one, and the audit
unpacks each put's placement once. With as many fragments a node on one machine, the twelve longest turns fell from 20 to 28 ms to
13 to 21, in one run each.

Timed apart on one machine, the drop and the audit then took up to 23 ms each, in a build with cyclic placements, and one turn can have both. So a step with over 16,384
fragments on a node is now dropped on the repairer's thread, and an audit walks the store's index in place, with no copy and no list.
On 50 machines with 134,000 fragments a node, the longest turn of three steps took 44 ms of CPU, and the longest audit 39, with a median of 9 among those over 5.
The audit still grows with a node's fragments. I did not slice it, because its sums must be of one moment of the ledger.

At `1a6ffbc`, on 64 machines of a slower set, three steps of the full size verified at 13.9 s each. Twelve turns took over 50 ms of CPU: one 112, and the others at most 62.
So the target is still missed. That run noted only how long each turn was, not what it did.

## Cuts that change at every step

[A program](trials/particles.cpp) puts four arrays of particles to five nodes on one busy machine, and reads them whole. In the changing
steps every run of particles has another length, and so do the arrays. Each figure is the median of three streams, in ms a step.

| Ranks, and boxes a rank | 08ccc9f: fixed, changing | Now: fixed, changing |
|---|---|---|
| 1,024 and 1 | 96, 104 | 93, 94 |
| 64 and 64 | 37, 58 | 39, 57 |
| 64 and 256 | 54, 409 | 69, 159 |

The aim was at most twice, which the last row misses. Its boxes are 256 bytes each. I did not find out why its fixed steps are slower.

A profile of that row showed the reader copying and sorting each plan for a reuse that never came. It now keeps the plan as it is, and sorts it at its first
reuse. The gateway also decodes a list's outline once for a search, not once for each box. On a quiet machine of 32 cores the two together took a changing step from
98 ms to 82, as medians of 6 and 9 streams, beside 43 for a fixed one. That is 1.9 times, and single streams ranged from 1.7 to 2.2. I left out
three runs in which the machine's host was short of CPU.

`scattered.json` was measured 5 to 14% slower after packing. Packing wrote each number of each box by a call of its own, which I have
since mended. The machine was then too busy to show whether that was all.
