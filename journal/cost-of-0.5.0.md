# What the fixes of 0.5.0 cost

**At aabbf3b2, the last commit measured, `tidewater-one-machine` is 15% slower than in 0.4.0 (18% in a noisier series), and its first step
stalls 4.2 s instead of 1.2.** The median rates of `bulk` and `tiny`, and the stall with real fields, differ by less than the spread of 0.4.0's own runs.

## After the first fixes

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

## The final cost

**At aabbf3b2, `tidewater-one-machine` is 15% slower than in 0.4.0, and its first step stalls 3.5 times as long.** So the loss found at 72f290bb remains.
It was slower in all five pairs. The rate leaves out the first step, so the two costs add.
The median rates of `bulk` and `tiny`, and the stall with real fields, differ by less than the spread of 0.4.0's own runs.
`tiny` was slower in all five pairs, though, by 0.2 to 7%, so a loss of a few percent is possible.

The method is that of the last section. Release builds (`make`) of 0.4.0 (012d7dd5) and aabbf3b2 ran in turn, 0.4.0 first, on a virtual machine of 32 AMD EPYC cores
that ran nothing else. Each ran five times, after one round to warm up, which the medians and ranges leave out. Every run verified.
A run was `sluice bench bench/workloads/NAME.json --json` for each workload, and then the trial of real fields and noise.
The host was less quiet than for 72f290bb, as the last rows show. They and the CPU time cover a whole run.

| Measure | Build | Warm-up | Each run | Median | Range |
|---|---|---|---|---|---|
| `bulk`, GB/s | 0.4.0 | 9.78 | 9.29, 9.50, 9.33, 9.49, 9.30 | 9.33 | 9.29 to 9.50 |
| | aabbf3b2 | 9.34 | 9.91, 9.35, 9.02, 9.78, 9.37 | 9.37 | 9.02 to 9.91 |
| `bulk`, median stall, ms | 0.4.0 | 86 | 91, 89, 93, 93, 93 | 93 | 89 to 93 |
| | aabbf3b2 | 89 | 83, 93, 93, 92, 89 | 92 | 83 to 93 |
| `bulk`, worst stall, ms | 0.4.0 | 95 | 104, 120, 107, 107, 111 | 107 | 104 to 120 |
| | aabbf3b2 | 110 | 102, 112, 123, 113, 118 | 113 | 102 to 123 |
| `tiny`, GB/s | 0.4.0 | 0.186 | 0.203, 0.200, 0.199, 0.222, 0.203 | 0.203 | 0.199 to 0.222 |
| | aabbf3b2 | 0.187 | 0.197, 0.186, 0.198, 0.221, 0.196 | 0.197 | 0.186 to 0.221 |
| `tiny`, median stall, ms | 0.4.0 | 4.6 | 4.3, 4.3, 4.3, 4.0, 4.2 | 4.3 | 4.0 to 4.3 |
| | aabbf3b2 | 4.7 | 4.3, 4.7, 4.4, 4.0, 4.4 | 4.4 | 4.0 to 4.7 |
| `tiny`, worst stall, ms | 0.4.0 | 8.2 | 8.0, 7.6, 7.2, 5.8, 9.6 | 7.6 | 5.8 to 9.6 |
| | aabbf3b2 | 7.0 | 8.4, 7.1, 7.5, 7.3, 6.5 | 7.3 | 6.5 to 8.4 |
| Tidewater, GB/s | 0.4.0 | 3.36 | 3.44, 3.25, 3.04, 3.30, 3.32 | 3.30 | 3.04 to 3.44 |
| | aabbf3b2 | 2.77 | 3.00, 2.58, 2.82, 3.15, 2.81 | 2.82 | 2.58 to 3.15 |
| Tidewater, median stall, ms | 0.4.0 | 518 | 510, 494, 584, 557, 564 | 557 | 494 to 584 |
| | aabbf3b2 | 630 | 610, 722, 625, 562, 692 | 625 | 562 to 722 |
| Tidewater, worst stall, ms | 0.4.0 | 618 | 575, 684, 637, 696, 641 | 641 | 575 to 696 |
| | aabbf3b2 | 722 | 687, 945, 828, 706, 752 | 752 | 687 to 945 |
| Tidewater, first step's stall, s | 0.4.0 | 1.42 | 1.23, 1.20, 1.21, 1.15, 1.14 | 1.20 | 1.14 to 1.23 |
| | aabbf3b2 | 5.25 | 4.08, 4.74, 4.18, 4.09, 4.80 | 4.18 | 4.08 to 4.80 |
| Real fields, stall, s | 0.4.0 | 0.241 | 0.240, 0.240, 0.238, 0.237, 0.242 | 0.240 | 0.237 to 0.242 |
| | aabbf3b2 | 0.240 | 0.238, 0.247, 0.238, 0.241, 0.237 | 0.238 | 0.237 to 0.247 |
| Noise, stall, s | 0.4.0 | 0.569 | 0.569, 0.572, 0.569, 0.568, 0.569 | 0.569 | 0.568 to 0.572 |
| | aabbf3b2 | 0.569 | 0.568, 0.571, 0.571, 0.569, 0.569 | 0.569 | 0.568 to 0.571 |
| The machine's CPU time, s | 0.4.0 | 583 | 494, 513, 522, 496, 498 | 498 | 494 to 522 |
| | aabbf3b2 | 609 | 570, 646, 597, 541, 591 | 591 | 541 to 646 |
| Its cores' wait for their host, s | 0.4.0 | 11.4 | 5.3, 1.2, 1.3, 2.5, 4.1 | 2.5 | 1.2 to 5.3 |
| | aabbf3b2 | 29.2 | 5.0, 7.4, 1.5, 0.6, 23.2 | 5.0 | 0.6 to 23.2 |

With the order reversed, `tiny` and `tidewater-one-machine` ran again on a fresh machine of the same kind. Every run verified.
**That machine was not quiet**, so prefer the figures above. Tidewater was 18% slower at the median, and slower in four pairs of five:
in the other, 0.4.0's cores waited 151 s for their host. Its first step stalled longer in every pair, 2.7 times as long at the median.
`tiny` varied too much to settle anything.

| Measure | Build | Warm-up | Each run | Median | Range |
|---|---|---|---|---|---|
| `tiny`, GB/s | 0.4.0 | 0.185 | 0.210, 0.177, 0.146, 0.152, 0.160 | 0.160 | 0.146 to 0.210 |
| | aabbf3b2 | 0.202 | 0.057, 0.200, 0.222, 0.208, 0.143 | 0.200 | 0.057 to 0.222 |
| `tiny`, median stall, ms | 0.4.0 | 4.6 | 4.1, 4.8, 5.9, 5.7, 5.5 | 5.5 | 4.1 to 5.9 |
| | aabbf3b2 | 4.2 | 16.3, 4.4, 4.0, 4.2, 6.0 | 4.4 | 4.0 to 16.3 |
| `tiny`, worst stall, ms | 0.4.0 | 12.2 | 7.1, 16.1, 8.8, 9.8, 8.8 | 8.8 | 7.1 to 16.1 |
| | aabbf3b2 | 10.1 | 26.8, 7.9, 6.7, 7.2, 14.3 | 7.9 | 6.7 to 26.8 |
| Tidewater, GB/s | 0.4.0 | 1.69 | 2.43, 3.61, 3.68, 3.10, 3.67 | 3.61 | 2.43 to 3.68 |
| | aabbf3b2 | 2.95 | 2.94, 2.97, 2.58, 2.88, 3.14 | 2.94 | 2.58 to 3.14 |
| Tidewater, median stall, ms | 0.4.0 | 1100 | 746, 512, 487, 541, 485 | 512 | 485 to 746 |
| | aabbf3b2 | 620 | 640, 644, 694, 616, 553 | 640 | 553 to 694 |
| Tidewater, worst stall, ms | 0.4.0 | 1459 | 1041, 550, 617, 772, 587 | 617 | 550 to 1041 |
| | aabbf3b2 | 688 | 699, 716, 824, 873, 732 | 732 | 699 to 873 |
| Tidewater, first step's stall, s | 0.4.0 | 1.89 | 2.24, 1.17, 1.47, 1.45, 1.41 | 1.45 | 1.17 to 2.24 |
| | aabbf3b2 | 4.18 | 4.04, 4.20, 3.95, 3.98, 3.92 | 3.98 | 3.92 to 4.20 |
| The machine's CPU time, s | 0.4.0 | 385 | 408, 314, 327, 370, 330 | 330 | 314 to 408 |
| | aabbf3b2 | 536 | 428, 402, 415, 402, 386 | 402 | 386 to 428 |
| Its cores' wait for their host, s | 0.4.0 | 220.1 | 151.0, 2.5, 11.1, 28.6, 13.4 | 13.4 | 2.5 to 151.0 |
| | aabbf3b2 | 8.8 | 66.6, 7.6, 16.8, 8.1, 6.6 | 8.1 | 6.6 to 66.6 |

Neither series tests which commit causes the loss.
