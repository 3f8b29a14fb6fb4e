# The figures of 0.2.0

These runs were made on the way to release 0.2.0, before Sluice packed anything. Each names its commit. [Performance](../docs/performance.md) has today's figures.

Sluice ran with its defaults, so with parity and checksums, and every value was verified. Lists give every run, in order.

## Tidewater

`sluice bench WORKLOAD --cluster FILE --hosts 32`, at commit `3b2fe20`. A step is 15.6 GB. It goes to 64 nodes, each a virtual machine with two AMD EPYC
cores, from 32 machines with four. Their network is a tunnel that runs on those same cores, with a round trip of 2 ms. It limits the speed, and
drifts by 20% within minutes. So each of three rounds began with *the bare step*: the same bytes over plain TCP, behind the same barrier, with
no checksums and no ledger. At that commit it gave every host the same share, where the heaviest host has 1.3 times the mean in `tidewater`, and twice in `tidewater-ocean`.
In the tables of later commits it gives each host its own.

### How long does a put hold the model?

Blocking puts, with 2 to 3.5 s of compute a step. The stall is the slowest producer's. Times are in seconds, and each is a run's median over 2 to 5 steps after the first.

| | Stall | First step's stall | From the last put to the last release |
|---|---|---|---|
| The bare step | 1.44, 1.28, 1.16 | | 1.79, 1.88, 2.08 |
| `tidewater`: 4,096 producers, 512 readers | 1.34, 1.26, 1.38 | 2.57, 2.12, 2.48 | 1.91, 1.97, 2.23 |
| `tidewater-large-puts`: 488 MB from each of 32 ranks | 1.56, 1.20, 1.32 | 1.35, 1.20, 1.47 | 1.82, 1.90, 1.84 |
| `tidewater-ocean`: land, uneven tiles, three reader groups | 1.80, 1.82, 1.50 | 2.58, 2.38, 2.38 | 2.32, 2.35, 2.31 |
| `tidewater` on release 0.1.0 | 3.89, 2.82, 3.16 | 2.10, 2.04, 1.98 | 2.59, 2.85, 2.82 |
| `tidewater` on the first prototype, `280226d` | 1.91, 1.83, 1.76 | 2.31, 2.41, 2.14 | 2.32, 2.27, 2.35 |
| Valkey with a replica, one run | 7.9 | | |

The first step also makes twelve connections for each rank, which [has since become cheaper](first-step.md). In `tidewater` the second step, which overlaps the readers' first, took 2.43, 1.69 and 1.59 s, and
the worst later one 1.38, 1.49 and 1.44. The last seal reached the last waiting reader within 48 ms. For the older builds the last column includes the readers' verifying.

With non-blocking puts and 6 s of compute, one run stalled for 28 to 47 ms a step after the first, which is 0.7% of the model's time.

### How much can it carry?

With no compute time, in GB/s written, read back and freed.

| | Timed steps | GB/s |
|---|---|---|
| The bare put and get together | 3 | 6.08, 7.80, 6.70 |
| `tidewater` | 20 | 5.26, 5.40, 5.58 |
| `tidewater-large-puts` | 10 | 6.16 |
| `tidewater-ocean`, which reads 1.2 bytes for each written | 10 | 4.78 |
| `tidewater` on release 0.1.0 | 3 | 3.44, 4.02, 3.33 |
| Valkey 9.1 with a replica, in values of 248 and of 124 KiB | 3 | 2.20, 2.45 |

At this load the last seal took up to 147 ms to reach the last reader. Valkey had a primary and a replica on each staging machine, and
[the best settings found](flow-control.md#beside-valkey). Its job is easier: even, contiguous slices, and no barrier in this test.

### And on busy machines?

The same tests at `1a6ffbc`, on machines whose hypervisors were taking up to 44% of a node's CPU time. In the first round one rank machine lost 35%, and it
was then replaced. The bare put varied from 1.5 to 5.1 s, so compare loosely. The fourth round's output for `tidewater` and its bare step was not kept.

| | Rounds | Stall | First step's stall | From the last put to the last release |
|---|---|---|---|---|
| The bare step of `tidewater` | 1, 2, 3 | 5.13, 1.50, 2.00 | | 3.21, 2.09, 2.70 |
| `tidewater` | 1, 2, 3 | 4.50, 2.10, 1.70 | 5.63, 2.47, 2.94 | 2.24, 2.45, 2.07 |
| `tidewater` on release 0.1.0, with nodes of 1,000 MiB | 1, 4 | 3.75, 2.35 | 3.06, 2.75 | 3.66, 4.04 |
| `tidewater` on `280226d`, likewise | 1, 4 | 2.95, 2.50 | 2.86, 2.82 | Not kept, 2.20 |
| `tidewater-large-puts` | 1 | 3.37 | 3.19 | 2.86 |
| The bare step of `tidewater-ocean` | 1, 4 | 2.83, 1.57 | | 2.52, 2.81 |
| `tidewater-ocean` | 1, 4 | 8.11, 1.89 | 2.98, 2.05 | 3.70, 2.45 |

With no compute time, the fourth round carried 5.14 GB/s over 20 steps, and the bare put and get together 5.19. The last seal took up to 94 ms to reach the last reader
at a model's pace after the first round, and 141 ms with no compute.

The first round shows a limit. If a rank's host keeps being paused, [flow control can take that for congestion](noisy-hosts.md), and the stall was then longer than the release's.

### What about other networks?

The same defaults and the same bytes for each machine, on 20 nodes and 10 rank machines, at `2f0282e`. Times are in seconds. Each is one bare step, or the mean of a
run's second and third steps.

| Network | Bare put | Stall | Bare get | Last put to last release |
|---|---|---|---|---|
| Nodes capped at 800 Mbit/s | 2.88, 2.87, 2.86 | 3.00, 2.99, 3.14 | 2.59, 2.55, 2.61 | 2.87, 2.89, 2.94 |
| Rank machines capped at 1,600 Mbit/s | 3.52, 3.56, 3.36 | 3.35, 3.59, 3.38 | 2.49, 2.62, 2.53 | 2.61, 2.41, 2.63 |
| A round trip of 20 ms | 2.09, 1.91, 1.96 | 1.91, 1.98, 2.05 | 1.91, 1.55, 1.61 | 2.12, 1.76, 1.84 |
| An MTU of 1,500, with half the ranks and bytes, on two busy sets of machines | 2.97, 1.66 | 14.0, 9.4 | 3.43, 1.81 | 5.4, 7.2 |

In the last row's second set, one rank's host kept being paused, as [above](#and-on-busy-machines). On
quieter machines at `3b2fe20`, the stall at that MTU was 2.04, 1.91 and 2.31 s, against 1.48, 1.38 and 1.58 for a bare put with even shares.
At that commit, with 16 nodes capped, 8+1 parity carried 0.90, 0.88 and 0.88 GB/s, and a mirror 0.53, 0.55 and 0.53.

### The real 2 TB step: an estimate

This is arithmetic, for 64 nodes of 256 GB and 32 rank hosts, all with 100 Gbit/s links. No link faster than about 7 Gbit/s has been measured.
[Sizing a cluster](older-figures.md#sizing-tidewater) has the memory and flash.

| Part | From | A step |
|---|---|---|
| A rank's CPU for its 488 MB | One client puts 2.6 GB/s | 0.2 s |
| A node's CPU for its 31 GB | At most half of `bulk`'s 3.8 core-seconds a GB | 4 s on 16 cores, at most |
| The ledger, on each node | A replica by itself applies 8.6 million fragments in 56 ms | 0.1 s of one thread |
| A node's link, for 35 GB | 2.8 s at full rate. Capped ones ran at 93% | 3.0 s |
| A rank host's link, for 70 GB | 5.6 s at full rate. Capped ones ran at 98% | **5.7 s** |

These overlap, so a blocking put would hold the model for about 6 s, or for 3 to 4 s if the ranks are spread over 64 hosts or more.
A non-blocking put would be hidden by any longer step.

## Headroom

`headroom.json` has 20 arrays and 80 KiB for each producer, so it measures the cost of a put, not of a
byte. Its 1,000 nodes of 256 MiB ran five to a machine on 200 machines of two cores, and its ranks on 56 of four. The figures are from
two runs, of 14 and 9 steps of 10 GiB, at commit `1a6ffbc` with default settings. The machines' hosts withheld up to 44% of the CPU of a few of them, and
[another set](headroom-step.md#at-full-size) ran an earlier build in 3.0 s a step.

| With 131,072 producers | Result |
|---|---|
| A step | 4.2 and 4.4 s |
| The bare step between the two runs, mirrored and in requests of 80 KiB, as these puts are | 3.9, 4.4, 3.7 and 4.3 s |
| The first step, whose boxes are checked for overlap, until all is acknowledged and read | 10.5 and 7.9 s |
| From the last seal to the last waiting reader | Median 26 and 24 ms, worst 163 and 31 |
| The largest node | 215 and 212 MiB |
| CPU in use, measured from outside over half a minute | 71 and 72% on the median machine, and 90 and 86% on the busiest |
| The busiest control thread, over half a minute of the first run | 18% of a core |
| A staging machine, with its five nodes, is cut off for at most 2.5 s in the second run | That step stalled for 3.8 s, and its neighbours for 4.2 and 4.5 |
| 8.5 million fragments of 4 KiB a step, on 64 nodes, in one run of 3 steps | 12 turns of a control thread took over 50 ms of CPU. The longest took 112, and the next 62 |
| `crowd.json`, on 128 nodes of 160 MiB with a machine each, with the ledger of `854fdfd` | 1.9 s a step over 8 steps. The largest node reached 125 MiB |

Every node applies every put, and holds those of the steps that are being filled or read. That part of its ledger grows with the ranks, and does not shrink as nodes are added. A [backlog's part](older-figures.md#deep-backlogs) does.

![Step time and a node's ledger, against nodes and against producers](figures-of-0.2.0.png)

The points are in [scale.csv](../bench/results/scale.csv). A step's time is from one run of 8 steps on that other set, so it does not compare with the table. The ledger is its
heap with two live steps, in [a replica by itself](spreading-the-ledger.md#how-i-measured).

## One machine

`sluice bench bench/workloads/NAME.json`, at `1a6ffbc` and alternately with release 0.1.0, on a virtual machine with 32 AMD EPYC cores whose host had other work. Nodes and ranks share those
cores, and talk over loopback.

| Workload | GB/s written | On 0.1.0 | Median stall, ms |
|---|---|---|---|
| `bulk` | 8.54, 9.38, 9.09 | 8.00, 9.12, 9.00 | 92, 91, 95 |
| `many` | 4.78, 6.55, 6.21 | 5.90, 5.91, 6.39 | 48, 36, 37 |
| `tiny` | 0.202, 0.210, 0.166 | 0.126, 0.181, 0.224 | 4.3, 3.9, 5.3 |
| `ocean` | 4.45, 4.37, 4.47 | 3.93, 4.39, 4.59 | 86, 88, 86 |
| `lockstep` | 2.45, 2.31, 2.06 | 1.64, 1.87, 2.38 | 8.0, 8.2, 9.7 |
| `one-huge-rank` | 4.57, 4.74, 4.60 | 3.99, 4.14, 4.41 | 35, 33, 34 |
| `small-arrays` | 4.70, 4.64, 4.71 | 4.17, 4.15, 4.79 | 50, 52, 51 |
| `thin-section` | 8.31, 8.34, 7.86 | 7.30, 7.56, 7.74 | 30, 30, 31 |
| `transposed` | 4.31, 4.29, 4.14 | 3.21, 3.30, 3.78 | 57, 58, 60 |
| `scattered` | 5.20, 5.11, 4.80 | 4.04, 4.91, 5.12 | 48, 47, 52 |
| `hot-region` | 2.72, 2.98, 2.68 | 2.34, 2.42, 2.59 | 90, 84, 88 |
| `tidewater-one-machine` | 3.78, 3.72, 3.52 | 3.33, 2.88, 3.15 | 507, 462, 492 |

Large steps are bound by two hops of the kernel's TCP, and by memory traffic. `tiny` waits for the ledger's log. Parity takes an eighth more memory, and puts under 128 KiB,
which are mirrored, take twice.

### Against other systems

`bench/compare.py --tests capacity --rounds 5 --shards 16`, on such a machine at `bfe024a`, before release 0.1.0, in steps a second. Valkey with a replica is the only peer whose
acknowledged put survives a server's loss. ADIOS2 SST moves each byte once where Sluice moves it twice, and survives nothing.

| Workload | Sluice | Valkey + replica | SST |
|---|---|---|---|
| `bulk` | 7.85, 9.05, 8.95, 8.53, 8.51 | 3.17, 3.15, 3.03, 3.14, 3.15 | 6.72, 6.87, 6.77, 6.75, 6.71 |
| `many` | 27.4, 26.1, 25.9, 25.0, 23.9 | 12.3, 12.7, 12.4, 12.1, 12.2 | 17.3, 24.9, 20.3, 17.4, 20.8 |
| `tiny` | 296, 283, 260, 254, 260 | 216, 194, 165, 165, 163 | 170, 153, 145, 142, 156 |

## Late ranks, lagging readers and full memory

These ran on one 32-core AMD EPYC virtual machine with one disk, which other work shared. The first three workloads use ten nodes and steps of 412 MiB, from 135 producers to 37 consumers.

| Workload | Question | Result |
|---|---|---|
| `late-producer` | One rank is 3 s late, and newer steps fill memory. How long does its put take? | 14 ms, in one run whose median stall was 23 ms. The others waited about 2.1 s |
| | A rank dies. When have the readers given its step up, with a fill timeout of 4 s? | After 4.0 s |
| `lagging-analysis` | Analysis falls three steps behind, with a step a second and flash of 50 MiB/s a node. What is the worst stall? | 208, 375 and 256 ms, against 219, 166 and 140 before. About 1,100 MiB went to flash, and one step was read back, once |
| `slow-flash` | Analysis waits for the model to be ten steps ahead, and flash has a fifth of the model's pace: the worst case. How long do puts wait? | 120 s of a run of 140, which includes one timeout of a put. None failed. If a reader waits in `Open`, 70 s of 91 |
| `fill-to-refusal` | How much of nine nodes of 512 MiB takes data? A mirror stays under 50% | 66.7%. The largest node peaked at 472 MiB |
| `long-run` | Does it slow down over 100,000 steps of 32 KiB? | The median stall was 0.93 ms in the first 10,000, 0.95 ms in the last, and at most 1.5 ms between. The largest node peaked at 105 MiB of 128 |

## Repair under load

These runs had 64 two-core machines as nodes, and 32 with four cores for Tidewater's 4,096 + 512 ranks. Puts were blocking, and every
value was verified. A node failed as a step's puts began, and was declared dead 5 to 6 s later.

**At full load,** with 1 s of compute and the readers held for seven steps, in one run with the node frozen by `SIGSTOP`: the steps that met the repair stalled for
1.28 to 1.37 s, and those before it for 1.36 to 1.45. Steps in memory were protected 5.9 s after the node was declared dead, and all after 7.3.
The last step then stalled for 8.6 s, and for 12.5 s without a fault, while readers took the backlog on the same hosts.

**Three failures at once.** This is `tidewater-troubled.json` with `async` off, at commit `1a6ffbc`, with `--flash-rate 100MiB/s`. In step 5 analysis is
three steps behind, a rank is 6 s late, and a machine is cut off and then loses power. Times are in seconds, and each step's is its stall:

| Step | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | From declared dead to protected |
|---|---|---|---|---|---|---|---|---|---|---|---|
| First run | 3.7 | 2.9 | 2.0 | 3.1 | 2.8 | 3.6 | 3.5 | 3.3 | 3.8 | 3.0 | 6.8 |
| Second, which lost a voter | 2.8 | 4.6 | 3.1 | 2.0 | 5.1 | 3.4 | 9.4 | 6.6 | 5.5 | 4.8 | 9.1 |
| Third, which lost its machine in step 4 | 2.6 | 10.7 | 13.9 | 16.6 | 10.3 | 6.7 | 7.5 | 5.1 | 3.4 | 6.6 | 2.3 |

These stalls are noisy, since the virtual machines' hosts withheld up to a third of a rank machine's CPU. Plain TCP took 2.1, 2.3 and 2.9 s for a step's puts,
between the second run and the third. In the first two, repair [gave way](repair-under-load.md#three-failures-at-once) to step 6's puts and to readers
that took the backlog. In the third it met neither, and had a third less to rebuild. About
49 GiB were copied to flash, none had to be read back, and no node passed 1,810 of its 1,900 MiB.
