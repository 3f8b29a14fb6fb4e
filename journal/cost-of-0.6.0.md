# What the fixes of 0.6.0 cost

**Against 0.5.0, [the release candidate](#the-release-candidate) runs `lockstep` 5% slower and `bulk` 2% slower, and Tidewater's median stall is 5% longer.** The read after one call of 300 variables takes 29% longer.
Tidewater's first stall is a third as long, `lockstep`'s is half as long, and 300 started puts stall for 8 ms, where they took 504.

**Against the baseline, Tidewater is 6% slower, its median stall is 18% longer, and its first is 66% longer.** `lockstep` is 3% slower, and stalls 8% longer. `bulk` is 41% faster, and `tiny` 52%.

The earlier series follow in their order. One of them found [a mesh's gets from 64 nodes 20% slower](#the-slower-get-with-64-nodes) at e7fda453 than at ddf0a710. The last series has no mesh.

## After the first fixes

Jobs' names, the fixes of 0.5.0's losses and the client's layers together cost nothing that three runs can show. No fix was timed by itself.

Release 0.5.0 (7952e1ee) and 07b263ba ran in turn on a quiet machine of 32 AMD EPYC cores, with no round to warm up:
`sluice bench bench/workloads/NAME.json --json`. Every run verified.

| Workload | Build | GB/s in each run | Median stall in each, ms | Worst stall in each, ms |
|---|---|---|---|---|
| `bulk` | 0.5.0 | 8.50, 8.94, 9.13 | 106, 93, 92 | 125, 112, 121 |
| | 07b263ba | 8.54, 9.06, 8.72 | 104, 95, 94 | 125, 110, 135 |
| `tiny` | 0.5.0 | 0.171, 0.202, 0.202 | 5.1, 4.3, 4.4 | 10.9, 6.5, 6.7 |
| | 07b263ba | 0.191, 0.206, 0.197 | 4.6, 4.3, 4.5 | 6.7, 6.1, 7.8 |
| `tidewater-one-machine` | 0.5.0 | 2.69, 2.79, 2.81 | 680, 635, 629 | 897, 886, 787 |
| | 07b263ba | 2.68, 2.85, 2.82 | 612, 636, 689 | 889, 721, 735 |

The slow first step of [0.5.0](cost-of-0.5.0.md) is not in these figures, and nothing had yet been done about it.

## After batches and the changes to flow control

Release builds of 0.5.0 (7952e1ee) and c6ac4820 ran in turn, 0.5.0 first, three times, with no round to warm up. The virtual machine had 32 AMD EPYC cores
and ran nothing else, and its cores waited under 2 s in all for their host in each turn. A turn was `sluice bench bench/workloads/NAME.json --json` for each
workload, and then [`bench/calls.py`](batched-puts.md#on-a-quiet-machine). c6ac4820's went on with [`bare_cycle`](trials/rooflines/bare_cycle.cpp) in Tidewater's shape,
[the netCDF layer](netcdf-layer.md#speed) and [the dataset](one-dataset.md#speed). Every run verified.

| Workload | Build | GB/s in each run | Median | Median stall, ms | Worst stall, ms | First stall, ms |
|---|---|---|---|---|---|---|
| `tidewater-one-machine` | 0.5.0 | 3.23, 3.18, 2.98 | 3.18 | 559, 560, 606 | 633, 668, 752 | 3,885, 3,746, 3,685 |
| | c6ac4820 | 3.17, 2.91, 3.08 | 3.08 | 608, 680, 632 | 692, 751, 675 | 1,237, 1,331, 1,131 |
| | `bare_cycle` | 6.23, 6.43, 6.46 | 6.43 | | | |
| `bulk` | 0.5.0 | 9.81, 9.28, 9.56 | 9.56 | 85, 95, 88 | 107, 109, 108 | 67, 72, 76 |
| | c6ac4820 | 8.71, 9.20, 8.37 | 8.71 | 97, 85, 105 | 118, 113, 123 | 62, 69, 71 |
| `tiny` | 0.5.0 | 0.211, 0.216, 0.221 | 0.216 | 4.1, 4.1, 4.1 | 11.2, 6.3, 6.4 | 12.8, 12.9, 13.7 |
| | c6ac4820 | 0.230, 0.193, 0.219 | 0.219 | 3.9, 4.5, 4.0 | 7.7, 8.0, 6.1 | 17.9, 17.0, 12.0 |

| Goal | Measured | |
|---|---|---|
| Tidewater at 80% of `bare_cycle`'s rate | 51, 45 and 48% | Missed |
| Its first stall at most 2 times its median | 2.03, 1.96 and 1.79, where 0.5.0 had 6.1 to 6.9. In the quiet series below, 2.29, 2.50 and 2.07 | Narrowly missed |
| From 2 MiB a rank, at most 3% slower than 0.5.0 | One put of 2 MiB stalls 2% less. `bulk`, with 32 MiB, is 9% slower | Missed for `bulk` |

Every run of `bulk` was slower than every run of 0.5.0's, and every median stall of Tidewater was longer. So Tidewater's rate has not come back
from [the loss of 0.5.0](cost-of-0.5.0.md), though its first step has. Neither cost was traced, and the order was not reversed.
On the next quiet machine c6ac4820 ran `bulk` at 9.14 to 9.83 GB/s, with no 0.5.0 beside it, so that loss needs a longer series to size it.

Two more series looked for it, on other machines and with only these two workloads. The first suspect, the commit in which puts go first, shows no cost by itself.
The second series reversed the order, but its machine was noisy: its cores waited 10 to 223 s in a turn. It shows neither loss, and is too rough to rule them out.

| Build, in the order of a turn | `bulk`, GB/s | Tidewater's median stall, ms |
|---|---|---|
| 3289d95b, before puts go first | 10.06, 10.34, 9.52 | 606, 558, 643 |
| f942ae70, with that | 10.16, 10.13, 10.25 | 565, 676, 592 |
| c6ac4820 | 7.73, 8.28, 7.40, 6.22, 9.14, 8.63 | 751, 708, 835, 736, 694, 674 |
| 0.5.0 | 8.53, 5.46, 6.87, 6.84, 8.04, 7.53 | 737, 791, 687, 753, 672, 694 |

## Against the baseline

[The baseline](baseline.md), 280226d, and c6ac4820 ran in turn by the same method, on another machine, whose cores waited at most 1.1 s in a turn. Every run verified.
The baseline has only ramps, and does not pack. c6ac4820 ran with its default values, and with `--values noise`, as [0.4.0 did](figures-of-0.4.0.md#three-commits-in-turn).
Both cost more to make and check than ramps.

| Workload | Build and values | GB/s in each run | Median, against the baseline's | Median stall, ms | Worst stall, ms | First stall, ms |
|---|---|---|--:|---|---|---|
| `tidewater-one-machine` | 280226d | 3.33, 3.46, 3.53 | | 584, 537, 481 | 642, 698, 578 | 1,220, 741, 694 |
| | c6ac4820, default | 3.16, 3.02, 3.08 | -11% | 585, 631, 620 | 680, 730, 688 | 1,342, 1,574, 1,283 |
| | c6ac4820, noise | 3.27, 3.31, 3.20 | -6% | 604, 581, 592 | 623, 609, 637 | 1,140, 1,220, 1,167 |
| `bulk` | 280226d | 6.67, 6.22, 6.67 | | 138, 154, 141 | 166, 174, 162 | 96, 96, 100 |
| | c6ac4820, default | 9.83, 9.14, 9.25 | +39% | 89, 97, 95 | 99, 106, 120 | 62, 75, 71 |
| | c6ac4820, noise | 9.28, 9.23, 8.97 | +38% | 89, 95, 96 | 105, 113, 125 | 71, 78, 70 |
| `tiny` | 280226d | 0.134, 0.142, 0.142 | | 6.7, 6.6, 6.6 | 69, 42, 32 | 91, 36, 61 |
| | c6ac4820, default | 0.220, 0.213, 0.207 | +51% | 4.0, 4.1, 4.2 | 5.6, 5.9, 6.7 | 13, 12, 14 |
| | c6ac4820, noise | 0.211, 0.211, 0.212 | +49% | 4.1, 4.2, 4.1 | 6.5, 7.3, 6.9 | 13, 13, 14 |

That was the second try. **The first one's machine was not quiet**, so prefer the figures above: its cores waited 188, 48 and 122 s in the baseline's turns,
and 227, 235 and 161 s in c6ac4820's, which had three times as many runs. It also had `--values ramps` with `SLUICE_PACKING=off`. Every run verified.

| Workload | Build and values | GB/s in each run | Median stall, ms | Worst stall, ms | First stall, ms |
|---|---|---|---|---|---|
| `tidewater-one-machine` | 280226d | 2.13, 2.74, 2.55 | 938, 704, 692 | 1,188, 782, 805 | 1,886, 1,018, 1,042 |
| | c6ac4820, default | 2.45, 2.23, 2.78 | 745, 884, 674 | 976, 996, 855 | 1,694, 1,735, 2,078 |
| | c6ac4820, ramps | 2.78, 2.54, 3.04 | 680, 749, 604 | 749, 826, 685 | 1,630, 2,205, 1,238 |
| | c6ac4820, noise | 2.49, 2.84, 2.55 | 758, 686, 724 | 943, 759, 827 | 1,746, 1,513, 1,470 |
| `bulk` | 280226d | 5.24, 6.55, 5.40 | 182, 145, 185 | 205, 159, 199 | 120, 80, 125 |
| | c6ac4820, default | 7.46, 7.95, 9.11 | 117, 104, 84 | 154, 134, 106 | 84, 88, 76 |
| | c6ac4820, ramps | 8.90, 7.13, 7.93 | 96, 129, 112 | 120, 151, 145 | 74, 91, 78 |
| | c6ac4820, noise | 6.65, 6.22, 7.31 | 130, 148, 125 | 154, 172, 137 | 92, 98, 80 |
| `tiny` | 280226d | 0.055, 0.110, 0.058 | 17.9, 8.5, 16.7 | 48, 57, 71 | 62, 53, 76 |
| | c6ac4820, default | 0.127, 0.100, 0.203 | 7.0, 9.0, 4.3 | 14, 17, 7.9 | 18, 23, 21 |
| | c6ac4820, ramps | 0.118, 0.112, 0.144 | 7.9, 7.7, 6.2 | 14, 14, 10 | 16, 33, 18 |
| | c6ac4820, noise | 0.087, 0.192, 0.097 | 10.3, 4.6, 9.2 | 17, 8.6, 17 | 32, 21, 32 |

## After one voice and paced replies

Release builds of e7fda453 and an earlier commit ran in turn, the earlier first, three times, with no round to warm up. Each series had a fresh virtual machine of 32 AMD EPYC cores that ran nothing else.

### Against 0.5.0

A turn was `sluice bench bench/workloads/NAME.json --json` for each workload. The cores waited 6.5 and 3.1 s for their host in the first two turns, and at most 1.3 s in the others. Every run verified.

| Workload | Build | GB/s in each run | Median, against 0.5.0's | Median stall, ms | Worst stall, ms | First stall, ms |
|---|---|---|--:|---|---|---|
| `bulk` | 0.5.0 | 8.05, 8.44, 8.46 | | 100, 99, 98 | 145, 113, 124 | 97, 79, 74 |
| | e7fda453 | 8.55, 8.46, 9.85 | +1% | 100, 107, 91 | 130, 120, 106 | 73, 68, 63 |
| `tiny` | 0.5.0 | 0.171, 0.201, 0.190 | | 5.2, 4.2, 4.6 | 10.8, 6.4, 9.4 | 11.8, 13.8, 13.5 |
| | e7fda453 | 0.191, 0.191, 0.225 | +1% | 4.5, 4.5, 4.0 | 7.9, 7.0, 6.4 | 14.7, 13.1, 13.5 |
| `lockstep` | 0.5.0 | 2.34, 2.20, 2.34 | | 8.2, 8.5, 8.1 | 12.6, 18.5, 12.2 | 38, 35, 36 |
| | e7fda453 | 2.11, 2.21, 2.53 | -6% | 8.4, 8.1, 7.2 | 12.6, 14.3, 10.6 | 15, 19, 14 |
| `ocean` | 0.5.0 | 3.83, 3.87, 3.93 | | 96, 95, 95 | 120, 125, 114 | 87, 89, 83 |
| | e7fda453 | 3.58, 3.77, 4.53 | -3% | 104, 99, 82 | 132, 121, 108 | 79, 80, 67 |
| `tidewater-one-machine` | 0.5.0 | 2.53, 2.81, 2.90 | | 729, 627, 575 | 915, 782, 705 | 4,773, 4,508, 4,322 |
| | e7fda453 | 2.58, 2.80, 3.55 | 0% | 760, 701, 527 | 860, 796, 706 | 1,308, 1,219, 1,089 |

At the medians, Tidewater stalls 12% longer, as it did at c6ac4820, and `lockstep` is 6% slower. Both lie within the runs' spread. The machine grew faster as the series went on,
which favours the build that ran second, and the last turn was the fastest in every workload. The 9% that `bulk` had lost does not show.
Tidewater's first stall is 1.72, 1.74 and 2.07 times its median, where the goal is 2.

### Small calls, against ddf0a710

ddf0a710 has batches, but not [one voice](one-voice.md) or [the pacing for queues beyond a node's host](queues-beyond-the-host.md). A turn was each commit's own `bench/calls.py`, and then the meshes below. The cores waited at most 1.1 s in a turn, and every value was right.
Each figure is one run's median, in ms.

| Way | Build | Stall | Nodes' CPU | A rank's CPU | Read |
|---|---|---|---|---|---|
| One call | ddf0a710 | 5.29, 6.48, 5.67 | 61, 57, 66 | 0.80, 0.77, 0.80 | 8.6, 10.3, 8.6 |
| | e7fda453 | 5.30, 6.08, 5.76 | 59, 64, 59 | 0.64, 0.70, 0.68 | 8.4, 10.8, 10.3 |
| A `start_put` for each | ddf0a710 | 16.0, 17.0, 14.8 | 88, 79, 87 | 5.4, 5.9, 5.6 | 8.7, 8.2, 8.9 |
| | e7fda453 | 10.3, 10.0, 10.7 | 72, 76, 68 | 2.7, 2.9, 2.7 | 7.7, 8.6, 8.1 |
| An `add` for each | ddf0a710 | 10.6, 9.8, 10.8 | 82, 81, 77 | 2.8, 3.0, 3.0 | 8.3, 8.9, 8.9 |
| | e7fda453 | 9.5, 7.2, 7.0 | 73, 72, 70 | 1.3, 1.4, 1.3 | 8.4, 8.4, 8.3 |
| A blocking put for each | ddf0a710 | 465, 487, 489 | 7,774, 8,163, 7,990 | 34, 34, 34 | 19, 19, 21 |
| | e7fda453 | 464, 532, 468 | 7,760, 8,442, 7,855 | 33, 36, 34 | 18, 20, 19 |

| Goal | Measured at e7fda453 | |
|---|---|---|
| Started puts cost at most 2 times one call | Stall 1.94, 1.64, 1.86; the nodes' CPU 1.22, 1.19, 1.16 | Met |
| Adds cost at most 1.2 times one call | Stall 1.78, 1.18, 1.21; the nodes' CPU 1.24, 1.12, 1.19 | Narrowly missed in stall, at the median |
| Blocking puts are 3 times as fast as in 0.5.0 | 468 ms, where 0.5.0 took [504 on another machine](batched-puts.md#on-a-quiet-machine) | Missed |

The read after one call is 20% slower at the median, within the runs' spread. The reads after the other ways are no slower.

### The mesh, against ddf0a710 and the bare step

`bench/hosts.sh` ran `mesh-hosts`, with 1,024 producers and 256 readers, on links of 5 Gbit/s. The cap is `PACKETS_PER_S=45000`, and 64 nodes had `MEMORY=128MiB`. Every run verified.
Eight hosts give each 128 producers, as the stall's goal assumes, and two give each 128 readers, as the get's does. The goals were set on a trial that had both at once, on ten hosts, which the script cannot lay out.

In e7fda453's turns, `bare_step` followed each mesh on a fresh network of the same shape: `serve` on each node, and on each host
`load --workload bench/workloads/mesh-hosts.json --steps 3 put,4,1,256,2,4,ready get,2,3,256,1,2,ready`. It came within 5% of what the links allow. Each figure is one run's median in ms, but for the worst get.

| Hosts, nodes | Build | Stall | Get | Worst get | First get | Thousands of packets a step | Segments resent a step |
|---|---|---|---|---|---|---|---|
| 8, 32 | ddf0a710 | 107, 114, 111 | 170, 169, 168 | 176, 179, 176 | 270, 263, 255 | 95, 96, 95 | 166, 164, 170 |
| | e7fda453 | 109, 107, 108 | 168, 167, 160 | 176, 175, 161 | 261, 265, 256 | 97, 97, 96 | 151, 148, 143 |
| | Bare | 63, 63, 62 | 54, 54, 54 | | | | |
| 8, 32, capped | ddf0a710 | 123, 114, 120 | 176, 171, 173 | 193, 179, 180 | 262, 260, 269 | 96, 96, 96 | 134, 145, 150 |
| | e7fda453 | 119, 117, 118 | 170, 167, 173 | 176, 183, 206 | 271, 271, 255 | 96, 96, 96 | 134, 122, 195 |
| | Bare | 63, 63, 63 | 55, 55, 55 | | | | |
| 2, 32 | ddf0a710 | 296, 296, 296 | 278, 278, 260 | 1,232, 286, 269 | 368, 377, 365 | 85, 84, 85 | 2,074, 2,082, 2,296 |
| | e7fda453 | 293, 295, 295 | 274, 276, 267 | 311, 333, 311 | 356, 368, 395 | 86, 86, 87 | 1,974, 1,949, 1,986 |
| | Bare | 244, 244, 244 | 216, 216, 216 | | | | |
| 2, 64, capped | ddf0a710 | 443, 442, 440 | 337, 346, 343 | 353, 360, 367 | 463, 464, 491 | 146, 144, 147 | 20,026, 19,043, 19,698 |
| | e7fda453 | 443, 441, 438 | 370, 417, 413 | 413, 1,081, 422 | 486, 458, 468 | 151, 153, 149 | 20,162, 20,424, 19,890 |
| | Bare | 246, 246, 246 | 218, 219, 218 | | | | |

| e7fda453 over the bare step, at the medians | Stall | Goal | Get | Goal |
|---|--:|---|--:|---|
| 8 hosts, 32 nodes | 1.71 | 1.25, missed | 3.09 | 1.3, missed |
| The same, capped | 1.87 | 1.25, missed | 3.09 | 1.4, missed |
| 2 hosts, 32 nodes | 1.21 | 1.25, met | 1.27 | 1.3, met |
| 2 hosts, 64 nodes, capped | 1.79 | 1.25, missed | 1.89 | 1.4, missed |

**With 64 nodes and the cap, gets take 20% longer than at ddf0a710,** and every run was slower than every earlier one. [Part of the cause](#the-slower-get-with-64-nodes) is the pace. The other medians of stall and get moved by under 3%.
The goals are met only where two uncapped links are the limit. With eight hosts [the 32 cores were the limit of the stall](combined-puts.md#why-it-loses) before, and presumably still are.
Each build had one get of over a second.

Only e7fda453's meshes had a bare step before them, so it ran the last mesh three more times without one, at the end of its turns in the next series. That was another, noisier machine, with no ddf0a710 beside it.
Its gets took 381, 428 and 425 ms, and the worst 510, 483 and 1,105. It stalled 445, 439 and 464 ms. So the bare step is not the cause.

### Against the baseline again

The turns were those against 0.5.0. The baseline has only ramps, and e7fda453 had its default values, which cost more to make and check. Every run verified.
**This machine was not quiet.** Its cores waited 543, 11 and 41 s in the baseline's turns, and 5, 10 and 152 s in e7fda453's. The second pair is the fairest, and it gives much the same as the medians.

| Workload | Build | GB/s in each run | Median, against the baseline's | Median stall, ms | Worst stall, ms | First stall, ms |
|---|---|---|--:|---|---|---|
| `bulk` | 280226d | 3.60, 6.33, 6.61 | | 282, 148, 140 | 309, 166, 153 | 273, 106, 92 |
| | e7fda453 | 9.08, 8.95, 7.75 | +41% | 99, 98, 109 | 121, 123, 134 | 64, 65, 82 |
| `tiny` | 280226d | 0.024, 0.107, 0.116 | | 40.9, 8.5, 8.0 | 85, 78, 48 | 80, 85, 69 |
| | e7fda453 | 0.206, 0.191, 0.115 | +79% | 4.4, 4.7, 7.7 | 6.4, 7.5, 11.8 | 26, 22, 16 |
| `lockstep` | 280226d | 0.62, 2.37, 2.60 | | 30.6, 7.3, 6.7 | 52.3, 12.0, 9.6 | 85, 59, 47 |
| | e7fda453 | 2.17, 2.20, 1.42 | -8% | 8.0, 8.0, 13.1 | 15.9, 12.7, 19.7 | 23, 19, 21 |
| `ocean` | 280226d | 2.42, 4.01, 3.99 | | 161, 99, 95 | 243, 126, 135 | 224, 131, 123 |
| | e7fda453 | 4.18, 4.09, 3.39 | +2% | 93, 91, 111 | 128, 121, 152 | 97, 84, 109 |
| `tidewater-one-machine` | 280226d | 3.50, 3.35, 3.02 | | 531, 544, 597 | 615, 700, 653 | 1,270, 760, 902 |
| | e7fda453 | 3.06, 2.97, 2.64 | -11% | 616, 628, 719 | 735, 760, 839 | 1,260, 1,209, 1,705 |

Tidewater is slower than the baseline in all three pairs, and by the same 11% as at c6ac4820. Its median stall is 15% longer, and its first 40%. `lockstep` stalls 10% longer.
`tiny`'s gain is probably overstated, since the baseline ran it at 0.142 GB/s on a quiet machine. Against that, it is 35%.

### The slower get with 64 nodes

**The pace of e4d1b694 costs this get about 5% at 1df479b5. That explains only part of the 20%.** No bisection ran: a build of d4727bf7, e4d1b694 and 1df479b5 side by side ran out of time.
So one voice (d4da5352) and the spared looks (0eccb24a) are not cleared, and ddf0a710 did not run beside these figures.

One release build of 1df479b5 with [a switch](alternatives/flow/least-survey.patch) ran `HOSTS=2 NODES=64 MEMORY=128MiB PACKETS_PER_S=45000 bench/hosts.sh`, in two series of three turns, each on a fresh machine of 32 cores.
`PACE_LEAST_KIB=99999999` switches the pace off. A turn of the first series had the order of the table, and one of the second was off, on, on, off. Every run verified. The figures are in ms.
The cores waited 59, 3 and 5 s for their host in the first series' turns, and 49, 11 and 17 s in the second's, so neither machine was quite quiet.

| Series | Pace | Get | Worst get | Stall |
|---|---|---|---|---|
| 1 | On | 393, 363, 380 | 426, 1,074, 400 | 446, 442, 439 |
| | Off | 376, 341, 354 | 456, 367, 396 | 463, 438, 439 |
| | Only after a survey of 1 MiB | 366, 352, 364 | 376, 359, 388 | 442, 441, 440 |
| | On, and traced | 356, 366, 366 | 432, 438, 426 | 445, 440, 442 |
| 2 | On | 369, 388, 365, 357, 370, 402 | 463, 403, 407, 373, 440, 1,072 | 441, 444, 443, 442, 445, 440 |
| | Off | 374, 351, 352, 347, 357, 359 | 402, 1,084, 365, 368, 1,071, 378 | 472, 446, 444, 444, 443, 440 |

The median of nine is 370 ms with the pace and 354 without. The pace was slower in eight of nine neighbouring pairs, though the ranges overlap. On other machines ddf0a710 took 343, and e7fda453 413 and 425.
So 1df479b5 seems to keep a smaller loss. Rule 6 of [the pace](queues-beyond-the-host.md) came in between, and may be why. Gets of over a second happen without the pace too.

**The likely reason.** The queue is at the readers' ports, which all 64 nodes share, and each node hears of it seldom. In the traces, a survey that set a pace had lasted 80 ms at the median, where 24 are meant, and had seen 1.1 MiB.
The nodes set about 310 paces a run, of 6 to 59 MB/s, with a median of 17. At the median a pace still stood at its first rate, so it was hardly steered.
A paced read waited 4 to 5 ms at the median, 60 to 93 ms at the 99th percentile, and up to 190 ms. A step ends with its slowest read.

**The fix that was tried** sets no pace after a survey of under 1 MiB (`PACE_LEAST_KIB=1024`). It gave 364 ms against 380, but the traced runs gave 366 without it, so no gain is shown, and it was not kept.
Over half of the surveys were larger anyway. To discard a survey that lasts over twice its time would remove nine in ten of these paces. That was not tried, and it would have to keep the gain in `bench/catch_up.py`.

## The release candidate

Release builds of the baseline (280226d), 0.5.0 (7952e1ee) and fb1fbc8c ran six rounds on one fresh virtual machine of 32 AMD EPYC cores that ran nothing else, with no round to warm up.
In a round, the three took turns at `sluice bench bench/workloads/NAME.json --json` for each workload. Then `bare_cycle` ran in Tidewater's shape, and 0.5.0 and fb1fbc8c each ran fb1fbc8c's `bench/calls.py`.
The rounds had all six orders: B5F, F5B, 5FB, BF5, FB5 and 5BF, where B is the baseline, 5 is 0.5.0 and F is fb1fbc8c.

The cores waited 29 s for their host in the first round, which was the slowest for most rows, and 1.0 to 2.7 s in the others. **No run is left out, and all 72 runs of the workloads verified.**
Each build had its default values. The baseline has only ramps, which cost less to make and check, and it does not pack.

### The four workloads

The worst stall is that of the steps after the warm-up, so it leaves out the first.

| Workload | Build | GB/s in each run | Median stall, ms | Worst stall, ms | First stall, ms |
|---|---|---|---|---|---|
| `bulk` | 280226d | 6.58, 6.28, 6.56, 6.50, 6.57, 6.07 | 146, 146, 144, 141, 146, 156 | 157, 164, 161, 150, 155, 178 | 126, 124, 94, 133, 84, 98 |
| | 0.5.0 | 9.40, 9.51, 9.46, 9.21, 9.63, 9.25 | 91, 83, 89, 94, 88, 94 | 111, 110, 112, 112, 105, 118 | 78, 64, 66, 76, 70, 67 |
| | fb1fbc8c | 9.13, 9.13, 9.52, 9.18, 9.71, 9.24 | 95, 92, 90, 91, 98, 86 | 104, 109, 114, 122, 106, 123 | 76, 67, 68, 73, 62, 63 |
| `tiny` | 280226d | 0.141, 0.148, 0.143, 0.137, 0.141, 0.143 | 6.46, 6.27, 6.36, 6.60, 6.38, 6.39 | 61, 42, 41, 38, 77, 66 | 39, 46, 42, 40, 51, 44 |
| | 0.5.0 | 0.193, 0.237, 0.214, 0.215, 0.204, 0.232 | 4.54, 3.80, 4.12, 4.04, 4.26, 3.66 | 7.3, 5.4, 6.3, 6.1, 6.7, 11.2 | 12.5, 13.2, 13.9, 14.0, 14.8, 12.4 |
| | fb1fbc8c | 0.187, 0.220, 0.215, 0.204, 0.217, 0.221 | 4.65, 4.04, 4.08, 4.40, 4.05, 3.98 | 8.2, 5.8, 8.3, 7.3, 5.7, 7.6 | 17.9, 13.0, 13.2, 14.9, 13.5, 14.2 |
| `lockstep` | 280226d | 2.32, 2.61, 2.60, 2.58, 2.68, 2.68 | 7.55, 6.87, 6.87, 6.75, 6.75, 6.72 | 12.8, 11.1, 10.1, 10.9, 10.9, 12.2 | 47, 46, 51, 46, 51, 55 |
| | 0.5.0 | 2.26, 2.63, 2.69, 2.66, 2.72, 2.73 | 8.74, 7.35, 7.22, 7.34, 7.05, 7.12 | 13.8, 10.1, 12.6, 10.9, 10.0, 11.1 | 39, 34, 32, 34, 33, 33 |
| | fb1fbc8c | 2.23, 2.55, 2.54, 2.52, 2.52, 2.58 | 8.29, 7.34, 7.31, 7.36, 7.32, 7.25 | 13.3, 11.3, 11.1, 10.7, 11.9, 10.8 | 16.7, 16.4, 16.2, 16.1, 16.5, 14.9 |
| `tidewater-one-machine` | 280226d | 3.20, 3.50, 3.50, 3.62, 3.83, 3.73 | 547, 503, 473, 491, 468, 480 | 671, 572, 579, 574, 604, 525 | 806, 718, 700, 665, 682, 656 |
| | 0.5.0 | 2.96, 3.28, 3.28, 3.30, 3.40, 3.32 | 612, 527, 551, 532, 529, 555 | 690, 611, 625, 644, 638, 668 | 4,410, 3,738, 3,676, 3,621, 3,517, 3,660 |
| | fb1fbc8c | 3.14, 3.32, 3.24, 3.39, 3.39, 3.46 | 599, 580, 586, 562, 556, 530 | 679, 617, 668, 657, 649, 629 | 1,177, 1,124, 1,096, 1,361, 1,122, 1,364 |

These are fb1fbc8c's medians of six. Each is followed by its change from 0.5.0's median, and then from the baseline's. Bold marks what was worse in all six rounds.

| Workload | GB/s | Median stall, ms | Worst stall, ms | First stall, ms |
|---|---|---|---|---|
| `bulk` | 9.21: -2%, +41% | 92: +2%, -37% | 111: 0%, -30% | 67: -2%, -39% |
| `tiny` | 0.216: +1%, +52% | 4.1: 0%, -36% | 7.5: +15%, -86% | 14: +2%, -68% |
| `lockstep` | 2.53: **-5%**, **-3%** | 7.3: +1%, **+8%** | 11.2: +2%, +2% | 16: -51%, -67% |
| `tidewater-one-machine` | 3.36: +2%, **-6%** | 571: +5%, **+18%** | 653: +2%, **+13%** | 1,150: -69%, **+66%** |

`lockstep`'s rate is the only loss against 0.5.0 that every round shows. It is about the 4.5% that [turns and corks](turns-and-corks.md) left.
`bulk`'s rate, Tidewater's median stall and `tiny`'s worst stall were each worse in four rounds of six, and their ranges overlap 0.5.0's.
But Tidewater's stall has now been longer in several series, so some loss is likely. fb1fbc8c stored its steps 1.22, 1.00, 1.12, 1.08, 1.08 and 1.03 times smaller, and 0.5.0 1.00 times in every run.
The run that packed nothing still stalled 10% longer than 0.5.0's, so packing is not the whole cause. Nothing was traced in this series.

### Small calls

0.5.0 has no drafts, so it had `--ways one started blocking`. Every value was right. Each figure is one run's median, in ms.

| Way | Build | Stall | Nodes' CPU | A rank's CPU | Read |
|---|---|---|---|---|---|
| One call | 0.5.0 | 5.40, 5.57, 5.32, 5.26, 5.64, 4.32 | 62, 56, 57, 49, 64, 51 | 0.78, 0.80, 0.75, 0.74, 0.74, 0.73 | 7.7, 11.7, 7.2, 7.7, 7.3, 7.3 |
| | fb1fbc8c | 5.45, 5.57, 6.01, 5.44, 4.98, 4.18 | 57, 57, 58, 51, 52, 53 | 0.66, 0.64, 0.63, 0.62, 0.61, 0.62 | 10.7, 9.4, 11.1, 8.4, 9.9, 8.5 |
| An `add` for each | fb1fbc8c | 8.21, 6.47, 7.37, 6.16, 6.59, 6.45 | 72, 61, 62, 59, 62, 55 | 1.19, 1.20, 1.20, 1.17, 1.18, 1.16 | 7.3, 9.5, 8.1, 8.2, 7.7, 7.3 |
| A `start_put` for each | 0.5.0 | 522, 542, 511, 498, 494, 488 | 8,474, 8,819, 8,378, 8,417, 8,385, 8,022 | 90, 93, 88, 87, 84, 85 | 18.7, 19.6, 18.8, 18.9, 18.3, 17.7 |
| | fb1fbc8c | 8.11, 8.15, 8.35, 8.04, 8.15, 7.79 | 67, 64, 67, 65, 56, 53 | 2.06, 1.99, 2.05, 1.96, 1.88, 1.90 | 8.2, 7.7, 7.8, 8.0, 7.6, 8.0 |
| A blocking put for each | 0.5.0 | 491, 513, 504, 477, 475, 487 | 8,163, 8,547, 8,235, 8,062, 8,029, 8,026 | 84, 89, 82, 81, 80, 80 | 17.8, 18.6, 17.8, 18.7, 17.5, 17.9 |
| | fb1fbc8c | 482, 519, 537, 495, 437, 468 | 7,939, 8,186, 8,469, 7,971, 7,439, 7,611 | 32, 32, 30, 31, 28, 28 | 20.5, 17.3, 22.7, 18.6, 18.4, 17.1 |

At the medians, one call stalls 5.4 ms in both builds, and blocking puts 489. Adds stall 6.5 ms, and started puts 8.1, where 0.5.0 took 504.
**The read after one call takes 9.7 ms, against 0.5.0's 7.5,** and was slower in five rounds of six. The series against ddf0a710 showed much the same. Its cause is not known. The reads after adds and started puts take 7.9 ms.

### The goals

`bare_cycle` made 6.49, 6.43, 6.25, 7.20, 6.61 and 6.39 GB/s. Each ratio is of two figures from one round.

| Goal | Measured at fb1fbc8c | Median | |
|---|---|---|---|
| Tidewater at 80% of `bare_cycle`'s rate | 48, 52, 52, 47, 51, 54% | 52% | Missed |
| Its first stall at most 2 times its median | 1.96, 1.94, 1.87, 2.42, 2.02, 2.57 | 1.99 | At the limit: missed in three rounds |
| Started puts cost at most 2 times one call | Stall 1.49, 1.46, 1.39, 1.48, 1.64, 1.86 | 1.48 | Met |
| | The nodes' CPU 1.18, 1.12, 1.15, 1.29, 1.09, 1.01 | 1.14 | Met |
| Adds cost at most 1.2 times one call | Stall 1.51, 1.16, 1.23, 1.13, 1.32, 1.54 | 1.27 | Missed |
| | The nodes' CPU 1.26, 1.07, 1.07, 1.17, 1.20, 1.04 | 1.12 | Met at the median |
| Blocking puts are 3 times as fast as in 0.5.0 | 1.02, 0.99, 0.94, 0.96, 1.09, 1.04 | 1.00 | Missed |

## Traced for 0.7.0

Two series ran on quiet virtual machines of 32 EPYC cores, with release builds and [switches](alternatives/flow/passing-reads-and-lanes-switches.patch). Every run verified. Both came before combined puts. **One loss was none, and the others stay.**

**The read after one call has lost nothing.** In nine runs each, with the ways in three orders, 0.5.0 took 8.0 to 10.0 ms, with a median of 8.75. The new build took 7.5 to 10.9, and 8.58.
Four fifths of it is the reader's own CPU, and that varies from 6.0 to 9.5 ms between runs of one build. Faults, sleeps and the nodes' CPU are alike, and unoptimised builds of 0.5.0 and 0.6.0 spend the same CPU on it. So the 29% was most likely that spread.

**`lockstep` and `tiny`** ran in shuffled order. These are steps a second. The third round's cores waited 34 s for their host, and the others' 1 s, so the medians are of the first two.

| | Each run of the first two rounds | Median | The third round |
|---|---|--:|---|
| `lockstep`, 0.5.0 | 81.8, 81.9, 80.9, 81.2, 81.5, 80.5 | 81.4 | 81.0, 73.2, 72.3 |
| Now | 74.7, 77.7, 78.2, 78.7, 78.7, 75.8 | 78.0 | 77.0, 68.1, 65.5 |
| Up to 1 MiB of reads a turn pass the outlet, if its thread has stored nothing for 1 ms | 73.7, 77.2, 78.8, 78.5, 77.9, 78.4 | 78.2 | 75.7, 63.4, 63.9 |
| Up to 8 MiB, after 0.2 ms | 79.6, 80.8, 78.7, 78.9, 79.6, 79.7 | 79.6 | 78.2, 74.6, 68.7 |
| `tiny`, 0.5.0 | 203 to 225, in 12 | 213 | 176 to 202 |
| 0.6.0 | 175 to 219 | 204 | 153 to 204 |
| Now | 186 to 210 | 199 | 155 to 195 |

- `lockstep` is 4% slower, and stalls no longer. The bolder switch wins half of that back, but only by letting a put wait behind 8 MiB of replies, which is what [the outlet](puts-first.md) is there to prevent. It was not kept, and its cost to puts was not measured.
- `tiny` is 2.5% slower than in 0.6.0, within the spread, and 6.5% slower than in 0.5.0. A profile against 0.6.0's shows no one cause. The loop's look at its first timers, and the keeper's note of each turn, are each half a percent of the programs' time.

[Lanes on fast hosts](lanes.md#fast-hosts-again) have their own page.
