# What a step of 131,072 ranks waits for

**Problem.** `headroom.json` took three times as long as plain TCP for its bytes, with no thread saturated.

**Choice.** Combine each gateway's commits, since the log's bytes held the puts up. Compare with a bare step that mirrors, as these puts do. What
is left is mostly the time that the bytes take.

## How I measured

[A patch](trials/tracing.patch) notes when each phase ends, for every 17th producer, every reader, batch and entry. [A script](trials/timeline.py) sums that up.
There were 250 nodes on 50 machines of two cores, and 14 machines of four for the ranks: a quarter of the whole, with the same 2.5 GiB a
step in both workloads below. The machines' clocks differ by about 20 ms. Their network is tunnels, which take as much CPU as the nodes.

| From a step's first put, ms: median, last | 32,768 ranks of 80 KiB | 131,072 of 20 KiB | The first step of those |
|---|---|---|---|
| Admitted, on each node | 309, 319 | 16, 25 | 14, 26 |
| A put has room | 333, 409 | 75, 525 | 194, 477 |
| Its fragments are stored | 695, 1,502 | 542, 1,812 | 760, 1,750 |
| It is committed | 1,073, 1,548 | 1,695, 2,614 | 2,596, 4,584 |
| Complete, on each node | 1,684, 1,691 | 2,588, 2,625 | 4,500, 4,564 |
| A reader has opened it | 1,690, 1,935 | 2,590, 2,624 | 4,502, 4,540 |
| Has its plan | 1,697, 1,954 | 2,621, 2,707 | 4,532, 4,647 |
| Has read | 2,654, 3,385 | 3,657, 4,577 | 5,781, 6,861 |
| Has released | 3,039, 3,396 | 4,643, 4,879 | 6,788, 6,898 |
| Freed, on each node | 3,397, 3,407 | 4,873, 4,997 | 6,891, 6,903 |
| From step to step | 1,804 | 2,637 | |

A step is read while the next is put, and the one after is admitted when it is freed. So the slower of the two halves sets the pace. Opening, locating and freeing
are small. With 32,768 ranks both halves are the bytes, at about 1.5 and 1.7 s.

With 131,072, the last commit came 0.8 s after the last fragment, and in the first step 2.8 s. A batch took 30 ms to go up the tree, Raft 21 ms and the feed 44, as medians. But
from the leader's taking a batch to its answer was 273 ms, and 689 at the 90th percentile: batches queued at the leader. A step was 18 MiB of log, of which two
entries of 256 KiB may be uncommitted, and a round took 62 ms at the 90th percentile. A gateway has two batches in flight, so its ranks queued again behind those.

## Options

Each figure is one run of 6 steps, on the first set of machines or a second.

| 131,072 ranks | A step, s | A commit's wait, median, ms | The first step, to its last read, s |
|---|---|---|---|
| As it was | 2.64, 2.48, 2.78 | 966, 847, 749 | 6.9, 7.2, 6.8 |
| **Commits combined**: 9 MiB of log | 2.46, 2.43, 2.20 | 658, 606, 536 | 6.0, 6.2, 6.4 |
| That, and [four full entries uncommitted](alternatives/wider-log-windows.patch) | 2.24 | 574 | 6.2 |
| That, and four times the batches in flight | 2.23, 2.24 | 554, 459 | 6.4, 6.3 |
| [The table of puts in groups](spreading-the-ledger.md), with under 1 MiB of log | 2.07, 2.37 | 189, 148 | 3.8, 4.1 |

The wider windows are within the spread of combining alone, so they were not kept. The last row is about what any change to the ledger could give, since the
readers take 2 s.

The first step is bound by the replicas' CPU. Each takes 0.65 s to check and index the boxes, and five share two cores with the tunnels. In a replica by itself, the search for overlap is
about two fifths of that, and the rest is flat. Two other ways to compare boxes, one with masks and one that stops at the first axis that differs, gave no gain that a busy machine could show.

## The bare step

I had compared with a bare step that adds an eighth for parity. Puts under 128 KiB are mirrored, so a step moves three times its bytes, not 2.125. On the second set,
a mirrored bare step took 1.07 to 1.20 s in requests of 256 KiB, and 1.35 to 1.81 s in requests of 80 KiB, which is the size of `headroom.json`'s puts. On the first set, two
other plans with 80 KiB took 1.2 to 2.9 s.

## At full size

Both columns had 1,000 nodes on 200 machines and the ranks on 56, but not the same machines, and sets differ by a factor of two. So they do not show what combining gains.

| | The ledger of `854fdfd` on `259de7d`, 18 steps | [`1a6ffbc`](figures-of-0.2.0.md#headroom), 14 and 9 steps |
|---|---|---|
| A step, s | 3.0 | 4.2, 4.4 |
| The bare step, s | 1.0, with an eighth for parity | 3.7 to 4.4, mirrored, in requests of 80 KiB |
| The first step, to put and to its last read, s | 5.3, 8.4 | 6.2, 10.5 and 7.9, 7.3 |
| The last seal to the last reader, ms: median, worst | 50, 292 | 26, 163 and 24, 31 |
| The largest node, MiB | 211 | 215, 212 |
| CPU from outside, %: median, busiest | 75, 94 | 71, 90 and 72, 86 |
| Verdicts that shunned a node | About 1,150 in two runs | 231, 124 |

A step took 1.04 and 1.07 times the median bare step, and the first 2.6 and 1.9 times. That flatters Sluice. Some staging machines lost up to 44% of their CPU to their hosts, and a
bare get must wait for those, where a reader can use the other copy. The bare step in requests of 256 KiB, which was the quicker one above, has no figure here: its time ran out once, and
then my script stopped its servers. Over half a minute no node took more than 20% of a core, while the median staging machine was 63% busy and the median rank machine 29%.

I meant to cut one staging machine off for 3 s in the second run. The cut took over 3 s to take hold, and so lasted between 0.5 and 2.5 s, during step 6's puts. Its five nodes
were shunned after 167 to 251 ms of silence, and the step was no slower than its neighbours. But stalls vary by over a second here, so one short cut cannot show that a vanished machine adds less than that.
