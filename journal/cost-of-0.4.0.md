# What the changes of 0.4.0 cost

**Question.** Release 0.4.0 fixes several losses, gives clients' messages numbered fields, and puts a checksum on the batches that go to the leader. Is it slower than 0.3.0?

**Answer.** Not by much on the main job, on a quiet host: the 23% loss of a first, noisy measurement did not repeat. A cost of a few percent is neither shown nor ruled out.
In a second, quiet measurement the main job's median rate was 4% lower, 3.62 GB/s against 3.79. That is well inside the range of 0.3.0's own runs, 3.14 to 4.04, and 0.4.0 was the slower in four of seven pairs.
Whether 0.4.0 suffers more from a busy host is still not known.

## The first measurement: three workloads on a noisy host

### Method

Both f2b4145b (0.3.0) and f6f0e55e (0.4.0) were built for release with GCC 12.2, on a virtual machine with 32 AMD EPYC cores and 128 GiB. It ran nothing else, but its host had other tenants.

```sh
scripts/set-up.sh build
cmake -S . -B build -G Ninja -DBUILD_TESTING=OFF && cmake --build build --target sluice
for name in tidewater-one-machine tiny tiny tiny late-producer; do
  build/bin/sluice bench bench/workloads/$name.json --json
done
```

That loop is a round. It has `tiny` three times, because one run lasts only a second or so. The two builds took rounds alternately, 0.3.0 first: one each to warm up, and then four each.
Every value was verified in every run, and no put was refused.

A step's stall is its slowest producer's time inside the client library. The tables give the median and the worst over a run's steps.

### Medians and ranges

Over the four rounds, without the warm-up. That is four runs of each build, and twelve for `tiny`.

| Workload | Build | GB/s written | Median stall in ms | Worst stall in ms |
|---|---|---|---|---|
| `tidewater-one-machine` | 0.3.0 | 3.36 (2.59 to 3.47) | 543 (525 to 698) | 633 (589 to 808) |
| | 0.4.0 | 2.59 (1.83 to 3.94) | 727 (477 to 1,108) | 871 (552 to 1,515) |
| `tiny` | 0.3.0 | 0.128 (0.046 to 0.203) | 6.8 (4.2 to 20.2) | 41 (30 to 50) |
| | 0.4.0 | 0.121 (0.078 to 0.205) | 7.6 (4.1 to 12.1) | 41 (13 to 58) |
| `late-producer` | 0.3.0 | 0.662 (0.649 to 0.678) | 48 (35 to 67) | 3,211 (3,177 to 3,236) |
| | 0.4.0 | 0.676 (0.673 to 0.680) | 39 (38 to 46) | 3,176 (3,127 to 3,237) |

### Every run

In the order in which they ran. The wait is how long the machine's cores, added together, waited for their host. It and the CPU time are for the whole round, and are not known for each workload.
In the quiet measurement of [0.3.0](cost-of-0.3.0.md#after-the-last-fix), the wait was under 7 s.

| Round | Build | Wait in s | Round's length in s | CPU s | `tidewater-one-machine`, GB/s | Median stall in ms | Worst |
|---|---|---|---|---|---|---|---|
| Warm-up | 0.3.0 | 64 | 40.5 | 647 | 3.17 | 579 | 687 |
| Warm-up | 0.4.0 | 111 | 37.3 | 547 | 2.75 | 617 | 921 |
| 1 | 0.3.0 | 297 | 46.2 | 586 | 2.59 | 698 | 808 |
| 1 | 0.4.0 | 242 | 43.3 | 573 | 1.83 | 1,108 | 1,515 |
| 2 | 0.3.0 | 76 | 37.2 | 525 | 3.47 | 540 | 641 |
| 2 | 0.4.0 | 144 | 40.0 | 574 | 2.66 | 697 | 866 |
| 3 | 0.3.0 | 52 | 34.0 | 494 | 3.34 | 525 | 589 |
| 3 | 0.4.0 | 191 | 42.0 | 577 | 2.51 | 756 | 877 |
| 4 | 0.3.0 | 15 | 33.1 | 461 | 3.37 | 545 | 624 |
| 4 | 0.4.0 | 1 | 31.3 | 436 | 3.94 | 477 | 552 |

| Round | Build | `tiny`, GB/s | Median stall in ms | Worst | `late-producer`, GB/s | Median stall in ms | Worst |
|---|---|---|---|---|---|---|---|
| Warm-up | 0.3.0 | 0.122, 0.118, 0.132 | 7.2, 7.3, 6.7 | 35, 37, 47 | 0.696 | 41 | 2,719 |
| Warm-up | 0.4.0 | 0.181, 0.175, 0.168 | 4.8, 4.9, 5.1 | 23, 57, 52 | 0.685 | 43 | 3,039 |
| 1 | 0.3.0 | 0.046, 0.062, 0.058 | 20.2, 14.9, 16.3 | 48, 37, 50 | 0.649 | 67 | 3,228 |
| 1 | 0.4.0 | 0.137, 0.162, 0.147 | 6.4, 5.4, 5.8 | 13, 42, 39 | 0.673 | 39 | 3,237 |
| 2 | 0.3.0 | 0.107, 0.111, 0.097 | 8.4, 8.0, 8.9 | 41, 33, 41 | 0.662 | 49 | 3,177 |
| 2 | 0.4.0 | 0.104, 0.096, 0.088 | 8.7, 9.3, 10.1 | 34, 58, 53 | 0.675 | 40 | 3,225 |
| 3 | 0.3.0 | 0.180, 0.186, 0.144 | 4.9, 4.7, 5.6 | 31, 37, 44 | 0.662 | 47 | 3,195 |
| 3 | 0.4.0 | 0.086, 0.099, 0.078 | 10.5, 9.0, 12.1 | 33, 44, 38 | 0.677 | 46 | 3,127 |
| 4 | 0.3.0 | 0.202, 0.203, 0.199 | 4.2, 4.3, 4.3 | 48, 30, 43 | 0.678 | 35 | 3,236 |
| 4 | 0.4.0 | 0.205, 0.204, 0.203 | 4.2, 4.2, 4.1 | 41, 48, 48 | 0.680 | 38 | 3,128 |

### What it showed

- **The main job's rate follows the wait.** The five runs of 0.4.0 fall in its exact order, from 3.94 GB/s at 1 s to 1.83 at 242 s. The median wait was 168 s for 0.4.0 and 64 s for 0.3.0, so the medians do not compare like with like.
- **0.4.0 can still reach the earlier rate.** Its one quiet run gave 3.94 GB/s, and the quiet measurement of 0.3.0 gave 3.48 to 3.78 on another machine of this kind. That speaks against a steady cost of 23%, but it is one run, and shows no gain.
- **`tiny` shows no cost in the quietest pair,** where all six runs lie between 0.199 and 0.205 GB/s. It is the workload in which a cost for each message should show most. The wait favoured 0.4.0 there, 15 s against 1, so a small cost could be hidden.
- **`late-producer` behaves as before.** Every run of both builds completed 22 of the 40 steps. Its rate is mostly set by its sleeps and timeouts, so it says little about speed.
- **A node's process is no larger.** Its peak was about 1 MiB smaller in each workload: 278.6 to 279.4 MiB against 280.2 to 280.9 in the main job.

### What it left open

- That the main job is as fast as it was, or that it is slower. In round 1, 0.4.0 waited less than 0.3.0 and was still 29% slower. In that pair it was over twice as fast on `tiny`, so the waits probably fell on different workloads.
  But it may also be that 0.4.0 suffers more from a busy host, and these runs cannot tell the two apart.
- What any one change costs. The two builds are 80 commits apart, and those also link fmt and spdlog compiled in the nodes.
- Anything about several machines, nodes' faults, or the other workloads.

So the main job was repeated alone, so that the wait belongs to that workload.

## The second measurement: the main job alone on a quiet host

The same two commits were built in the same way, on a fresh virtual machine of the same kind. They took turns, 0.3.0 first: one run each to warm up, and then seven each.

```sh
build/bin/sluice bench bench/workloads/tidewater-one-machine.json --json
```

Every value was verified in every run, and no put was refused. The host still had other tenants, but the longest wait was 7.1 s.

### Medians and ranges of the second

Over the seven runs of each build, without the warm-up.

| Build | GB/s written | Median stall in ms | Worst stall in ms | CPU s | Wait in s |
|---|---|---|---|---|---|
| 0.3.0 | 3.79 (3.14 to 4.04) | 478 (405 to 590) | 525 (485 to 654) | 296 (263 to 337) | 0.97 (0.10 to 5.99) |
| 0.4.0 | 3.62 (3.33 to 4.06) | 490 (449 to 548) | 571 (496 to 629) | 310 (268 to 325) | 2.19 (0.08 to 7.08) |

### Every run of the second

In the order in which they ran. The wait, the length and the CPU time are for the whole command, which includes starting the cluster.

| Pair | Build | Wait in s | Length in s | CPU s | GB/s written | Against 0.3.0 in the pair | Median stall in ms | Worst |
|---|---|---|---|---|---|---|---|---|
| Warm-up | 0.3.0 | 2.11 | 18.3 | 437 | 3.50 |  | 534 | 610 |
| Warm-up | 0.4.0 | 1.63 | 15.4 | 328 | 3.45 | -1.2% | 532 | 716 |
| 1 | 0.3.0 | 0.97 | 13.6 | 296 | 3.79 |  | 498 | 566 |
| 1 | 0.4.0 | 2.19 | 14.6 | 325 | 3.33 | -12.1% | 525 | 629 |
| 2 | 0.3.0 | 1.46 | 14.0 | 311 | 3.75 |  | 435 | 525 |
| 2 | 0.4.0 | 5.18 | 14.6 | 310 | 3.61 | -3.7% | 490 | 607 |
| 3 | 0.3.0 | 5.49 | 14.6 | 322 | 3.46 |  | 526 | 623 |
| 3 | 0.4.0 | 7.08 | 14.5 | 320 | 3.42 | -1.3% | 548 | 593 |
| 4 | 0.3.0 | 5.99 | 14.9 | 337 | 3.14 |  | 590 | 654 |
| 4 | 0.4.0 | 4.63 | 14.4 | 312 | 3.62 | +15.6% | 494 | 571 |
| 5 | 0.3.0 | 0.18 | 13.2 | 285 | 3.85 |  | 478 | 509 |
| 5 | 0.4.0 | 0.16 | 14.0 | 285 | 3.91 | +1.4% | 474 | 530 |
| 6 | 0.3.0 | 0.10 | 11.7 | 263 | 4.04 |  | 405 | 485 |
| 6 | 0.4.0 | 0.09 | 12.3 | 274 | 3.91 | -3.3% | 449 | 552 |
| 7 | 0.3.0 | 0.14 | 12.1 | 266 | 4.03 |  | 462 | 492 |
| 7 | 0.4.0 | 0.08 | 12.2 | 268 | 4.06 | +0.7% | 453 | 496 |

## What the two together show

- **The 23% did not repeat.** On the quiet host, the slowest run of 0.4.0 was 12% below the median of 0.3.0, and the slowest run of 0.3.0 was 17% below it.
- **The medians lean against 0.4.0, by less than the runs vary.** Its rate was 4% lower, its median stall 2% longer, its worst stall 9% longer and its CPU time 5% higher. Each lies inside the range of 0.3.0. Its median wait was longer too, 2.2 s against 1.0.
- **The quietest pairs are close.** In the last three, every wait was under 0.2 s, and 0.4.0 was 1.4% faster, 3.3% slower and 0.7% faster. Its worst stall was the longer in all three, by 4 to 68 ms. These pairs were picked afterwards, by their wait.
- **A node's process is no larger.** In the second measurement its peak was 279.0 to 280.2 MiB, against 279.8 to 280.9.

## What they do not

- That 0.4.0 costs nothing. The runs of each build spread over 20 to 24% of its median, so seven pairs cannot resolve a few percent.
- Whether 0.4.0 suffers more from a busy host. Only the first measurement had one, and it cannot tell.
- Anything more about `tiny` and `late-producer`, which were not repeated.
- What any one change costs, or anything about several machines, nodes' faults, or the other workloads.
