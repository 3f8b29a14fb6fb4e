# The figures of 0.4.0

**Problem.** Many figures of this release came from builds with `-O1` on an overloaded machine, and several misses had been blamed on that. The peers had never run over capped links.

**Method.** Release builds ran on virtual machines with 32 AMD EPYC cores and Linux 6.18, which ran nothing else, though their hosts had other tenants. The code was that of `ad47a3eb`, and of `81c4100c` for the long run.
[parts.sh](trials/figures/parts.sh) has the commands, and [runs.txt](trials/figures/runs.txt) every run. [Performance](../docs/performance.md) has the results.
Its figures at 12 bits and for one machine are from [the last series](#three-commits-in-turn).

## What a quiet machine changed

| Question | Aim | Overloaded | Quiet |
|---|---|---|---|
| Four cards of 1 Gbit/s, over one | 3.5 | 1.8 and 3.8 | 3.84. At 5 Gbit/s it is **3.1** |
| Puts of 80 KiB over large ones, at 1 Gbit/s | 1.3 | 1.9 | **1.31** |
| 120 hosts, over the links' limit | 1.1 | About 1.1 | 1.08, **1.24 and 1.19** |
| A small put beside a bulk step, p99 | 100 ms | 73 to 82 | 28, counting those between steps too. The worst took 78 |
| Four nodes fail: the worst stall | 1 s more | 0.44 to 1.15 | 0.21 to 0.28 |
| Repair on 32 nodes with 128 clients: of the links; over ten nodes | 70%; 3 | 60%; 2.5 | **63%; 2.6** |
| The longest turn of a repair | 20 ms | 17.5, and 33 as four nodes failed | 14.7, and **26.2** in one of four such failures |
| A member's median stall beside the neighbour at 1 Gbit/s, over that alone | 1.5 | 1.8 to 2.0 | **1.8** |
| The neighbour's factor on its p99 | 2 | 1.8 to 2.2 | **2.2 and 2.3** |

**The ensemble's miss is not for want of cores,** which was the guess. It stayed with a quarter of them busy on average. Hosts share a node's link equally, so a neighbour that fills every link can halve a member's share.

With 128 ranks on a host, the first step of `land` takes 2.2 times the median, and nearly as long as noise. I infer that little of it is packed, since each new rank must first see a queue. That was not traced.

In the first run on a new machine, restarted nodes of 8 and 24 GiB took 2.7 and 8.6 s to protect, and in the second 0.2 and 0.5. The machine's first use of that memory is a likely cause, but unproven.

The repair of about two million fragments a node on flash gave no figure. That run, which also fills the nodes and reads everything back, was ended after 300 s before it had reported. The script now reports as it goes, and has not been run again at that size.

## The peers

[peers.py](trials/figures/peers.py) drives all three systems from Python, with the same fields and link. Valkey's replicas are reached over loopback, which favours it.
ADIOS2 is 2.10.1, because conda-forge's 2.12.1 was built without Blosc. Shuffling bits in place of bytes was worse for both peers. Lossy operators and bzip2 were not timed.

My first three rounds were unfair to SST, and showed Sluice with half its stall. SST's 511 ms was just the link's time, which a queue in the writer's memory should not cost.
With one reader it sends the step within `EndStep` by default. With `SpeculativePreloadMode` off it stalls for 33 ms, which is half of what Sluice needs to give the arrays back.
Sluice delivers sooner with land, and about as soon as the compressing peers in open sea.

## The long run

From the first tenth of 200,000 steps to the last, the median stall rose by 4%, its p99 by 7%, a node's heap by 3%, and the ranks' by 2%. The aim was under 10%. The sixth tenth's median was 12% above the first, and the seventh's below it.
It had only 64 + 4 ranks, since 256 would have taken 26 minutes.

## Three commits in turn

The first prototype (280226d), release 0.3.0 (f2b4145) and 0.4.0 (816f6a04) took turns on one machine in that order, three times, with no warm-up. These are all the runs, and every value was verified.
The cores waited for their host for 43, 12 and 6 s in the two older commits' turns together, and for 4, 6 and 3 s in 0.4.0's. So the first round favours 0.4.0.

This is the stall in ms of 16 ranks that put 772 MB through 12.5 Gbit/s, in [the trial of packing](packing.md). Each figure is the median of three steps after the first.

| Put | 280226d | f2b4145 | 816f6a04 | Over noise |
|---|---|---|---|--:|
| Noise | 567, 566, 568 | 567, 569, 567 | 569, 567, 566 | 1 |
| Noise in the open sea's shape | | | 568, 564, 564 | 1 |
| Fields with land | 565, 565, 565 | 568, 567, 566 | 237, 239, 236 | 0.42 |
| In open sea | 563, 564, 563 | 565, 566, 565 | 309, 306, 308 | 0.55 |
| At 12 bits, with land | | | 130, 122, 124 | 0.22 |
| In open sea | | | 151, 150, 150 | 0.27 |
| Until the arrays are free, with land | | | 53, 48, 51 | 0.09 |
| In open sea | | | 61, 61, 57 | 0.11 |

The last two rows are below those of `peers.py`, which counts from the first rank's start, where this trial counts from each rank's own.

The workloads are the part `chief`. The older commits have only ramps, and 0.4.0 ran with `--values noise`.

| Workload | Commit | Steps a second | Median against f2b4145's | First stall, ms | Median stall | Worst later one |
|---|---|---|--:|---|---|---|
| `bulk` | 280226d | 5.987, 6.056, 5.931 | -28.6% | 100, 96.56, 99.48 | 146.4, 141.1, 141.7 | 160.8, 177.3, 168 |
|  | f2b4145 | 7.906, 8.508, 8.385 |  | 107.9, 119.9, 87.19 | 98.41, 98.56, 97.59 | 148, 104.1, 125.1 |
|  | 816f6a04 | 8.324, 8.278, 9.108 | -0.7% | 74.02, 65.51, 63.08 | 94.1, 92.12, 90.84 | 110.6, 120.3, 102.9 |
| `many` | 280226d | 20.4, 19.28, 19.56 | -20.3% | 152.7, 156.3, 133.4 | 46.37, 49.22, 48.04 | 50.73, 51.99, 55.76 |
|  | f2b4145 | 21.57, 24.55, 25.53 |  | 139.4, 188.1, 131.8 | 40.66, 35.04, 34.86 | 48.26, 41.63, 41.3 |
|  | 816f6a04 | 23.69, 25.38, 25.96 | +3.4% | 63.75, 63.7, 61.9 | 37.89, 34.43, 34.03 | 44.95, 38.41, 39.04 |
| `tiny` | 280226d | 126.4, 122.1, 131 | -32.5% | 49.37, 45.84, 56.67 | 6.792, 7.1, 6.733 | 62.17, 56.04, 47.05 |
|  | f2b4145 | 184.2, 187.3, 207.8 |  | 51.71, 49.17, 57.32 | 4.491, 4.341, 3.936 | 44.38, 34.24, 43.58 |
|  | 816f6a04 | 201.9, 208.5, 215.6 | +11.3% | 11.93, 11.95, 16.05 | 4.205, 4.005, 3.933 | 6.737, 11.07, 6.439 |
| `lockstep` | 280226d | 69.46, 72.84, 75.67 | -1.2% | 53.17, 52.15, 66.83 | 7.636, 7.224, 7.087 | 13.78, 11.44, 12.65 |
|  | f2b4145 | 69.82, 73.71, 80.19 |  | 105.1, 151, 86.5 | 8.496, 8.06, 7.391 | 14.14, 16.91, 13.91 |
|  | 816f6a04 | 75.88, 77.11, 78.6 | +4.6% | 33.35, 35.25, 33.36 | 7.636, 7.719, 7.607 | 11.65, 12.06, 10.14 |
| `ocean` | 280226d | 8.766, 9.295, 8.844 | -18.5% | 129.2, 116.2, 121.6 | 106.5, 98.15, 103.5 | 135.3, 122.9, 131.9 |
|  | f2b4145 | 10.34, 10.85, 10.86 |  | 138.1, 156.4, 149 | 87.09, 83.07, 81.61 | 100, 101.8, 107.7 |
|  | 816f6a04 | 9.937, 9.938, 10.81 | -8.4% | 87.93, 83.06, 83.11 | 89.28, 90.45, 83.37 | 117.7, 119.2, 123.9 |
| `tidewater-one-machine` | 280226d | 1.526, 1.591, 1.587 | -8.8% | 1645, 730.7, 734.2 | 548.9, 532, 545.2 | 594.5, 636.5, 632.3 |
|  | f2b4145 | 1.722, 1.74, 1.753 |  | 1461, 1475, 1415 | 522.6, 507.8, 458.8 | 589.3, 536.5, 507.6 |
|  | 816f6a04 | 1.635, 1.665, 1.783 | -4.3% | 1146, 1159, 1045 | 528.2, 483.5, 473.1 | 606.5, 546.4, 529.3 |

**Two workloads miss the aim of at most 3% slower than 0.3.0:** `ocean` by a median of 8.4%, and `tidewater-one-machine` by 4.3%. In the quietest round they were 0.5% slower and 1.7% faster, and one commit's runs differ by up to 9%.
But `ocean` was slower in all three rounds, and its worst stall was 15 to 18% longer in each. The cause was not traced. Its halos mean that noise is [copied before it is sampled](two-slowdowns.md), and noise costs more to make and check than ramps.
