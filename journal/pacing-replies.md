# Pacing replies

**Superseded** by [flow-control.md](flow-control.md): one budget for each host replaced the pacer. Nodes still gather.

**Choice.** Each node bounds the bytes of large replies that are not yet acknowledged, and gathers a read's bytes when that
spares a tenth of them.

## The problem

[Turns](bytes-in-flight.md) keep the queue into a node short. The queue out of it was as long as readers
made it, and calls to writers, commits and the news of a seal all stood in it. On capped links, Tidewater
with 8+1 parity was 1.51 times as fast as with a mirror, of a possible 1.78, and the last waiting reader
heard of a seal up to 645 ms late.

All runs here have Tidewater's ranks and bytes for each node, on two-core virtual machines whose network
is a tunnel. "Capped" is 800 Mbit/s on each node. Each figure is one run. A stall is the median step's,
and "seal" is the median and the worst time from the last seal to the last waiting reader.

## Readers fetched 16% too much

The account of the gap had missed this. Nodes sent 27.8 GB for 23.9 GB wanted, since a reader took all
of a fragment's hull whenever it wanted half. So reads, at 1.16 bytes a byte, were a tighter limit than
puts with their parity, at 1.125. Nodes now gather when that spares a tenth. One run of bytes, whose
only waste is its ragged ends, still goes uncopied.

| 14 capped nodes, 7 steps | GB/s | Stall, s | Seal, ms | Sent, GB |
|---|---|---|---|---|
| As it was | 0.887 | 3.26 | 91, 275 | 27.8 |
| Paced replies | 0.904 | 3.00 | 50, 139 | 27.7 |
| Gathering | 0.961 | 3.02 | 53, 184 | 24.2 |
| Both | 0.985 | 2.94 | 86, 120 | 24.0 |

## The pacer

A node bounds the bytes of large replies that TCP has not seen acknowledged, and holds the rest. It
costs no message: the socket says what is in transit. The bound starts at 1 MiB, and grows while flights
take under 8 ms more than the quickest. As with turns, each data thread has its own.

That alone starves readers. Their acknowledgements stand in the inbound queue, which turns keep full, so
a flight lasts as long as a turn does, and the two directions move in the ratio of their bytes in flight.
The bound is therefore at least a share of what writers have been called for:

| Share, on 14 capped nodes | Stall, s | From a step's last put to its last read, s |
|---|---|---|
| None | 2.93 | Up to 10 |
| 0.7 | 2.94 | Up to 4.9 |
| 1 | 2.95 | Up to 3.0 |

Seven eighths is kept: a step's reads are eight ninths of its puts.

| 32 capped nodes, 8 steps, with gathering | GB/s | Stall, s | Seal, ms |
|---|---|---|---|
| No pacer | 2.24 | 3.06 | 319, 562 |
| Replies from 96 KiB are paced, share 1, and older steps go first | 2.28 | 2.99 | 139, 431 |
| That, first come first served | 2.29 | 2.98 | 208, 466 |
| The second row, but replies say how long they were held, so readers do not ping | 2.28 | 2.99 | 96, 337 |
| Replies from 32 KiB, share 0.85 | 2.30 | 2.95 | 131, 288 |
| That, with turns of 3 MiB in place of 4 | 2.30 | 2.95 | 69, 225 |

Ordering by step and reporting the hold gained no more than the noise. The second also makes a reader
slower to give up on a paused node. Neither is kept.

## Shorter turns

The late readers are probably those that finish one step just before the next is sealed. They count as
waiting, but their open still needs a round of the log: eight hops, each through a node's queues. Shorter
queues shorten that, and let readers finish sooner. With the share, the turns' bound sets both queues.

| 32 capped nodes, 10 steps, on one set of machines | GB/s | Against the mirror | Seal, ms |
|---|---|---|---|
| Before this work | 2.166 | 1.52 | 425, 594 |
| At least 3 MiB of turns, and more while they take under 20 ms | 2.397 | 1.68 | 106, 236 |
| **2 MiB and 14 ms** | 2.375 | 1.67 | 17, 44 |
| 1.25 MiB and 9 ms, with the pacer's constants halved | 2.266 | 1.59 | 14, 26 |
| A mirror, with 3 MiB and 20 ms | 1.426 | | 16, 23 |

With 2 MiB, one of the two untimed steps had a seal of 109 ms, so the margin is not wide.

## Uncapped: packets are not the main cost

On 12 nodes and 12 four-core rank machines, over 12 steps. Bare TCP allows 6.2 GB/s of steps on both
sets of machines that were used. Unless a row says otherwise, it has gathering and the pacer, with turns
of 4 MiB and a share of 1.

| Variant | GB/s | Nodes' packets out, millions | Nodes' CPU, s |
|---|---|---|---|
| Neither gathering nor the pacer | 3.42, 3.24 | 2.34 | 169, 165 |
| Both | 3.63, 3.52, 3.60, 3.70; 3.81, 3.46 | 2.20 | 159 to 167 |
| Producers copy their pages, and do not lend them | 3.40 | 2.20 | 157 |
| Turns of 2, 3 and 8 MiB | 3.27, 3.44, 3.58 | 2.22 | 168, 162, 160 |
| Turns count as prompt up to 60 ms | 3.02 | 2.27 | 164 |
| Always asking for turns | 3.35, 3.32 | 2.30 | 168, 159 |
| One spare node, and three | 3.36, 3.16 | 2.15, 2.27 | 170, 159 |
| Fragments of 512 KiB | 3.11 | 1.86 | 160 |
| A receive buffer of 1 MiB | 3.38 | 2.21 | 163 |
| `SO_RCVLOWAT` at the rest of a body | 3.21 | 2.21 | 170 |
| No quick acknowledgements | 3.16 | 1.93 | 162 |
| A reply's checksums before its bytes | 3.16 | 2.11 | 172 |
| Pings after 100 ms | 3.47 | 2.16 | 166 |
| A least retransmission timeout of 50 ms, and of 20 | 3.46, 3.47; 3.57, 3.74 | 2.26; 2.33 | 151 to 170 |
| 50 ms, no quick acknowledgements, checksums first, later pings and one spare node | 3.82, 3.85 | 1.78 | 159, 161 |

I expected CPU to follow packets. A fifth fewer packets saved 3% of it. Bare TCP costs a node 1.5 s a GB
and Sluice 2.2, and while a step runs, Sluice's own threads take under a third of a core and the tunnel
most of one. Nodes are about 80% busy, with a gap of 0.1 s at each barrier. At 2.2 s a GB, nodes that
never idled would reach 82% of bare TCP; they reach 57%. The last row may be a real 6%, but it is five
changes of which none gains alone, and its runs are no better than the best without it.

Slow runs had more retransmission timeouts, so I guessed that each cost a step 200 ms. Shortening them
only made more.

The constants that were kept, 2 MiB with 14 ms and a share of seven eighths, give back what gathering and the
pacer gain there. On 10 nodes and 10 rank machines, alternately, over 12 steps:

| | GB/s | Of bare TCP just before | Seal, worst ms |
|---|---|---|---|
| Before this work | 2.75, 2.64, 2.55 | 59, 60, 55% | 19, 85, 70 |
| As kept | 2.75, 2.46, 2.63 | 59, 56, 56% | 23, 45, 34 |

They stay, since only they bring a seal to its readers within 100 ms on capped links.

## At full size

64 nodes and 32 four-core rank machines, with the constants that were kept. One run each.

| | GB/s | Stall, s | Seal, ms | Nodes' and ranks' CPU | Retransmission timeouts |
|---|---|---|---|---|---|
| Capped, 8+1, 14 steps | 4.77 | 3.04 | 27, 96 | 42%, 38% | 7,236 |
| Capped, a mirror | 2.84 | 5.23 | 30, 37 | 36%, 31% | 14,497 |
| Uncapped, 20 steps | 6.25 | 2.08 | 31, 158 | 49%, 38% | 2,436 |
| `bare_tcp`, as steps | 18.65 | | | About 80%, 56% while it sends | 83 |

The capped result carried over from 32 nodes: 1.68 times a mirror, against 1.51 before, and the worst seal fell from 645 ms.

The uncapped one does not fit the account above, since these nodes were half idle. My claim that their CPU is the limit holds
for 12 nodes and not for 64. Two things stand out, and one run cannot separate them:

- Each rank machine handled about 35,000 packets a second under Sluice, and 28,000 under `bare_tcp`. They averaged
  11 kB and 44. So the rank machines' tunnels may have been full, with twice the ranks on each.
- Some readers fell behind late in the run: a step's last read ended 2.1 s after its last put at first, and up to 7.6 s after. The
  seal of 158 ms came while they were catching up. One slow machine would do that.

Even with nothing else moving, at a model's pace, a step's puts took 1.3 to 2.7 s where bare streams need 0.8. The next run should
record each machine's finishing time and packet rate, with 64 rank machines.

In the first step of both capped runs, `status` said "not protected" for 2.6 and 4.2 s, with no fault. Writers do not yet ask for turns
then, so the likely cause is that some node's report came too late for the survey, which counts a silent node against it.
That was [so](late-reports.md).

## Loopback

Nothing changed beyond the noise. These are steps a second, from alternate runs.

| Workload | Before | After |
|---|---|---|
| `bulk` | 16.7, 14.3, 16.4 | 16.6, 15.5, 16.6 |
| `many` | 40.8, 43.1, 44.5, 40.8, 42.7 | 41.1, 43.1, 43.3, 44.0, 43.1 |
| `tidewater-one-machine` | 2.6, 2.6, 2.7, 2.5 | 2.6, 2.7, 2.8, 2.5 |
| `ocean` | 19.7, 19.2, 17.0 | 18.7, 18.7, 20.0 |
| `transposed` | 13.1, 17.7, 16.7 | 16.7, 18.3, 16.9 |
| `scattered`, 15 steps | 38.9, 35.0, 29.3 | 35.6, 31.6, 29.4 |
| `scattered`, 40 steps | 30.3, 31.2, 31.7, 31.6, 31.4, 31.7 | 33.0, 31.5, 30.6, 33.3, 30.9, 32.2 |

## What gathering costs on loopback

A quieter machine showed what the table above could not. Over six alternating runs, `ocean` went from a median of 4.61
GB/s (4.48 to 4.69) to 4.40 (4.14 to 4.46), and `small-arrays` from 4.78 to 4.62. Loopback carries the spare bytes for
less than a node's copy costs. Links are the limit on a real cluster, so gathering stays.

## Long links

In the simulator, with 20 ms of latency each way and windows of 512 KiB, 320 ms of replies took 440 ms paced and 360 unpaced.
The test allows 380. It was first given larger windows, which hid a real fault: a reply that only waited for its own
connection's window counted as late, and kept the bound down.

| Variant | ms |
|---|--:|
| Only a connection's first reply can count as late | 408 |
| Idle connections are served first | 411 |
| A reply may be late by one round trip; that and the first row; that and the second | 385; 382; 388 |
| **A reply may be late by two round trips, if that is more than 8 ms** | 377; 361 to 383 in later passes |

The last changes nothing where the quickest reply takes 4 ms or less. What remains is that the bound is released in one
burst, whose replies all arrive together. Counting bytes in transit in place of whole replies should mend that, but
would move every constant above.

The burst turned out to matter less than how slowly the bound grows. It moved by an eighth of itself a round trip, so the
timed pass began with barely enough. These are ten passes in a row, of which the test times the second:

| Round trip, and the best possible, ms | Step | Passes, ms | A small read meanwhile, ms |
|---|---|---|---|
| 40; 360 | An eighth | 486, 378, 374, 360, 370, 360, 372, 360, 384, 360 | 50, 48, 137, 51 |
| | A quarter | 440, 381, 378, 360, 385, 384, 379, 383, 360, 360 | 67, 53, 50, 54 |
| | **A half** | 418, then 360 nine times | 65, 106, 60, 79 |
| 80; 400 | An eighth | 870, 457, 441, 446, 447, 400, 400, 400, 451, 400 | 106, 138, 126, 134 |
| | **A half** | 560, 400, 400, 400, 445, 400, 400, 400, 400, 400 | 128, 105, 102, 119 |

At round trips of 10 and 20 ms a larger step gained nothing, so it is taken only where the quickest flight needs over
20 ms. This has run only in the simulator, where a flight ends as its reader takes it, half a round trip before TCP would say so.

The earlier variants are in [one patch](alternatives/network/pacing-and-packet-switches.patch).
