# What the fixes of 0.5.0 cost

Release 0.4.0 (012d7dd5) and e103ec45 ran in turn on a quiet machine of 32 AMD EPYC cores, after one round to warm up:
`sluice bench bench/workloads/NAME.json --json`. Every run verified.

| Workload | Build | GB/s in each run | Median |
|---|---|---|---|
| `bulk` | 0.4.0 | 8.90, 8.49, 8.83, 8.91, 8.68 | 8.83 |
| | Fixed | 8.73, 8.85, 9.02, 8.88, 8.48 | 8.85 |
| `tiny` | 0.4.0 | 0.179, 0.192, 0.180, 0.194, 0.187 | 0.187 |
| | Fixed | 0.172, 0.178, 0.174, 0.191, 0.178 | 0.178 |
| `tidewater-one-machine` | 0.4.0 | 3.02, 3.20, 3.20, 3.20, 2.99 | 3.20 |
| | Fixed | 2.88, 3.01, 3.04, 3.10, 2.95 | 3.01 |

The last two were slower in all five pairs, by 5 and 6% at the median. Tidewater's median stall rose from 551 to 567 ms,
and its worst from 613 to 721. The fixed build always ran second, and nothing here says which fix costs that.

## After the rules for room, readers and sites

The same method, at 8ff37be1, with five runs of each. Each pair of figures is 0.4.0's, and then that commit's.

| Workload | Median GB/s | Slowest run, GB/s | Median stall, ms | Worst stall, ms |
|---|---|---|---|---|
| `bulk` | 9.76, 9.99 | 8.76, 9.53 | 90, 84 | 126, 107 |
| `tiny` | 0.209, 0.206 | 0.207, 0.199 | 4.1, 4.1 | 9.9, 11.3 |
| `tidewater-one-machine` | 3.69, 3.72 | 3.59, 3.61 | 470, 474 | 647, 579 |

Each difference in rate is smaller than the spread of 0.4.0's own runs, though `tiny` was slower in four pairs of five.
The earlier loss of 5 to 6% did not recur. 0.4.0 itself ran 11 to 15% faster than before, so the two measurements'
rates cannot be compared.

## After the rules for overload, restores and archives

**At 72f290bb, `tidewater-one-machine` is 12 to 14% slower than in 0.4.0, and its first step stalls 3.4 times as long.**
`bulk`, `tiny` and the stall with real fields differ by less than the spread of 0.4.0's own runs.

Release builds (`make`) of 0.4.0 (012d7dd5) and 72f290bb ran in turn, 0.4.0 first, on a quiet virtual machine of 32 AMD EPYC cores.
Each ran five times, after one round to warm up, which the medians and ranges leave out. Every run verified.
A run was `sluice bench bench/workloads/NAME.json --json` for each workload, and then the [trial of real fields](packing.md):
16 ranks put 772 MB of ocean fields with land, or of noise, to 10 nodes through a link capped at 12.5 Gbit/s.
That trial's figure is the median of three rounds, each the median of the slowest rank's stall in three steps after the first.

| Measure | Build | Warm-up | Each run | Median | Range |
|---|---|---|---|---|---|
| `bulk`, GB/s | 0.4.0 | 9.08 | 10.03, 10.02, 10.06, 9.54, 10.06 | 10.03 | 9.54 to 10.06 |
| | 72f290bb | 9.35 | 10.18, 10.05, 9.56, 9.37, 9.73 | 9.73 | 9.37 to 10.18 |
| `bulk`, median stall, ms | 0.4.0 | 93 | 85, 82, 88, 92, 88 | 88 | 82 to 92 |
| | 72f290bb | 90 | 84, 83, 86, 93, 80 | 84 | 80 to 93 |
| `bulk`, worst stall, ms | 0.4.0 | 118 | 105, 100, 97, 108, 101 | 101 | 97 to 108 |
| | 72f290bb | 114 | 99, 98, 111, 106, 110 | 106 | 98 to 111 |
| `tiny`, GB/s | 0.4.0 | 0.196 | 0.229, 0.231, 0.218, 0.229, 0.218 | 0.229 | 0.218 to 0.231 |
| | 72f290bb | 0.211 | 0.224, 0.223, 0.225, 0.218, 0.241 | 0.224 | 0.218 to 0.241 |
| `tiny`, median stall, ms | 0.4.0 | 4.3 | 3.9, 3.9, 4.0, 3.8, 4.0 | 3.9 | 3.8 to 4.0 |
| | 72f290bb | 4.1 | 4.0, 3.9, 3.9, 4.0, 3.7 | 3.9 | 3.7 to 4.0 |
| `tiny`, worst stall, ms | 0.4.0 | 8.1 | 6.0, 5.6, 7.1, 7.8, 7.6 | 7.1 | 5.6 to 7.8 |
| | 72f290bb | 6.9 | 5.6, 6.0, 8.0, 6.4, 5.5 | 6.0 | 5.5 to 8.0 |
| Tidewater, GB/s | 0.4.0 | 3.33 | 3.74, 3.60, 3.75, 3.72, 3.71 | 3.72 | 3.60 to 3.75 |
| | 72f290bb | 3.19 | 3.34, 3.29, 3.27, 3.26, 3.21 | 3.27 | 3.21 to 3.34 |
| Tidewater, median stall, ms | 0.4.0 | 575 | 464, 524, 471, 439, 458 | 464 | 439 to 524 |
| | 72f290bb | 604 | 553, 573, 565, 559, 580 | 565 | 553 to 580 |
| Tidewater, worst stall, ms | 0.4.0 | 667 | 561, 592, 528, 486, 549 | 549 | 486 to 592 |
| | 72f290bb | 684 | 596, 652, 702, 594, 640 | 640 | 594 to 702 |
| Real fields, stall, s | 0.4.0 | 0.237 | 0.239, 0.238, 0.236, 0.238, 0.239 | 0.238 | 0.236 to 0.239 |
| | 72f290bb | 0.238 | 0.241, 0.238, 0.242, 0.240, 0.236 | 0.240 | 0.236 to 0.242 |
| Noise, stall, s | 0.4.0 | 0.570 | 0.566, 0.567, 0.567, 0.569, 0.566 | 0.567 | 0.566 to 0.569 |
| | 72f290bb | 0.572 | 0.569, 0.568, 0.568, 0.567, 0.568 | 0.568 | 0.567 to 0.569 |

To rule out the order, `tidewater-one-machine` ran again alone, on a fresh machine of the same kind, with 72f290bb first.
It was slower in all five pairs here too. This series also recorded the first step's stall, which the worst stall leaves out.

| Measure | Build | Warm-up | Each run | Median | Range |
|---|---|---|---|---|---|
| GB/s | 0.4.0 | 3.57 | 3.67, 3.72, 3.50, 3.66, 3.51 | 3.66 | 3.50 to 3.72 |
| | 72f290bb | 3.14 | 3.15, 3.15, 2.99, 3.14, 3.09 | 3.14 | 2.99 to 3.15 |
| Median stall, ms | 0.4.0 | 466 | 475, 439, 448, 495, 495 | 475 | 439 to 495 |
| | 72f290bb | 581 | 596, 550, 616, 566, 556 | 566 | 550 to 616 |
| Worst stall, ms | 0.4.0 | 545 | 574, 554, 638, 622, 719 | 622 | 554 to 719 |
| | 72f290bb | 688 | 729, 634, 676, 720, 659 | 676 | 634 to 729 |
| First step's stall, s | 0.4.0 | 1.10 | 1.05, 1.04, 1.12, 1.13, 1.10 | 1.10 | 1.04 to 1.13 |
| | 72f290bb | 4.07 | 3.83, 3.77, 3.61, 3.64, 3.71 | 3.71 | 3.61 to 3.83 |
| The machine's CPU time, s | 0.4.0 | 302 | 291, 282, 300, 293, 303 | 293 | 282 to 303 |
| | 72f290bb | 505 | 376, 370, 380, 366, 382 | 376 | 366 to 382 |

The likely cause is b7021be5, "Let overload slow a transfer without multiplying its bytes", the only commit since 8ff37be1 to touch `src/transfer`.
It ran the same workload in turn with its parent, 31a2971c, three times, the parent first. Every run verified, and it was slower in every pair.
**That machine was not quiet**: its cores waited 25 to 143 s in all for their host in each timed run, against under 1.4 s above, and longer
in b7021be5's runs. So this series points to the commit, but does not size its cost, nor say which of its changes is at fault.

| Measure | Build | Warm-up | Each run | Median | Range |
|---|---|---|---|---|---|
| GB/s | 31a2971c | 2.42 | 2.62, 3.05, 2.92 | 2.92 | 2.62 to 3.05 |
| | b7021be5 | 2.06 | 2.16, 2.37, 2.49 | 2.37 | 2.16 to 2.49 |
| Median stall, ms | 31a2971c | 759 | 671, 604, 626 | 626 | 604 to 671 |
| | b7021be5 | 837 | 873, 788, 721 | 788 | 721 to 873 |
| Worst stall, ms | 31a2971c | 950 | 826, 640, 744 | 744 | 640 to 826 |
| | b7021be5 | 1331 | 1037, 926, 917 | 926 | 917 to 1037 |
| First step's stall, s | 31a2971c | 1.71 | 1.82, 1.58, 1.65 | 1.65 | 1.58 to 1.82 |
| | b7021be5 | 4.28 | 7.29, 7.46, 5.68 | 7.29 | 5.68 to 7.46 |
| The machine's CPU time, s | 31a2971c | 498 | 356, 338, 346 | 346 | 338 to 356 |
| | b7021be5 | 421 | 459, 477, 433 | 459 | 433 to 477 |
