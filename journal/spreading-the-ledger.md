# A ledger for 131,072 ranks

## The problem

Every node holds and applies every rank's lease, boxes and puts. At 131,072 ranks that was counted as 309 MiB for two steps, so
`headroom.json` needed `--ledger-memory 1GiB` on each node, and `crowd.json` was refused at 34,187 writers. The aim was for a node's
metadata and work to fall as nodes are added.

## The choice

The ledger is still whole on every node, so **that aim is not met**. Its records are packed to about a third, and it
[borrows](ledger-loan.md) from the arena. Both workloads now run with default settings.

## How I measured

[A program](trials/ledger_scale.cpp) feeds one real replica the entries of six steps, with the ranks in random order, and no network.
It builds at 08ccc9f too. Times are the thread's CPU time, the median of three runs on a machine that was busy with other work. Single
runs differed by up to half. Memory is for two live steps.

| 131,072 ranks on 1,000 nodes | First step, ms | Later step, ms | Longest entry, ms | Heap, MiB | Counted, MiB | Snapshot |
|---|--:|--:|--:|--:|--:|---|
| 08ccc9f | 1,182 | 165 | 81 | 106 | 309 | 25 MiB in 92 ms |
| Packed (chosen) | 702 | 131 | 26 | 40 | 112 | 13 MiB in 21 ms |
| Packed, and holding an eighth of the ranks | 47 | 11 | 8 | 5.3 | 14 | 1.7 MiB |
| Packed, and holding a 64th | 4.2 | 1.5 | 4 | 0.7 | 2.1 | 0.3 MiB |

## Option: a summary everywhere, and the table of puts in groups

The last two rows are a model of it: the real rules, applied to one group's ranks. They leave out the summary, and everything that
makes the design hard. It was not built, because these were unsolved:

- A put is refused at once if it overlaps another rank's. With tables split by rank, no group sees both.
- The acknowledgement would need two commits, the group's and the summary's, or else a seal could be counted whose put is lost.
- A keeper must know every fragment that is placed on its node, and a reader's boxes cross groups. Both would need a protocol of their own.
- Each group needs its own recovery, salvage and copy on disk.

The model says what it would buy. Memory falls with the number of groups, which nothing else here does. Time falls by at most 131 ms
for each node, in a step that took 2.7 s [between machines](#between-machines). With five nodes on two cores that is about an eighth
of a staging machine. It would not bring that step near the bare one by itself.

## Option: commits combined for each gateway

A gateway's batch is already one message and one item of the log. What is left is each put's own record: a random id, a digest of its
contents and one of its layout, and two receipts, or about 105 bytes. Combining cannot shrink those much, and each put still needs its
four look-ups. A profile showed that waiting for those was the largest cost. So a replica now decodes 16 commands, prefetches for
all of them, and then applies them.

Its gain by itself is not established. Three alternations gave 113, 117 and 108 ms without it, and 117, 118 and 75 with. My first
version did nothing at all: GCC removed the loops, since a prefetch has no effect.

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

A placement's size still grows with its fragments. A seed with exceptions was not built, because a put skips nodes that are not
ready, so under load exceptions are the rule. Four bits cost 4.3 MB for the real step.

## Between machines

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
and the busiest 94%. So no thread was saturated, and I do not know what chain of waits makes up the step. The nodes also shunned each
other about a thousand times in these runs, though none was sick. Some steps took twice the usual time, and that may be why.

## 8.6 million fragments

On 64 of those machines, 4,096 ranks put 31 GB a step in fragments of 4 KiB, which is about 8.5 million. Three steps verified, at 6.9 s
each. [A patch](trials/control-holds.patch) logged each turn of the control loops. Over all nodes, 38 turns took more than 50 ms of CPU,
and the longest 79. By the clock, on two busy cores, 352 did. The target was none.

A replica by itself never took over 7 ms for an entry of this size. A profile on one machine pointed at the node's own 134,000
fragments: the store's drop of a step, and the keeper's audit. The drop now sorts by radix and frees neighbours as one, and the audit
unpacks each put's placement once. With as many fragments a node on one machine, the twelve longest turns fell from 20 to 28 ms to
13 to 21, in one run each. It was not run again between machines. Both still take time in proportion to the fragments.

## Cuts that change at every step

[A program](trials/particles.cpp) puts four arrays of particles to five nodes on one busy machine, and reads them whole. In the changing
steps every run of particles has another length, and so do the arrays. Each figure is the median of three streams, in ms a step.

| Ranks, and boxes a rank | 08ccc9f: fixed, changing | Now: fixed, changing |
|---|---|---|
| 1,024 and 1 | 96, 104 | 93, 94 |
| 64 and 64 | 37, 58 | 39, 57 |
| 64 and 256 | 54, 409 | 69, 159 |

The aim was at most twice, which the last row misses. Its boxes are 256 bytes each. I did not find out why its fixed steps are slower.

`scattered.json` was measured 5 to 14% slower after packing. Packing wrote each number of each box by a call of its own, which I have
since mended. The machine was then too busy to show whether that was all.
