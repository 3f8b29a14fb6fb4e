# The figures of release 0.1.0

**Problem.** The manual's performance page had become run history, from many commits, with targets and verdicts.
**Choice.** It now has one table for each question, and its earlier figures are kept here as they stood. Unless a section says otherwise they
are from `bfe024a`, on quiet virtual machines with 32 AMD EPYC cores, over loopback. `bare_tcp` has since given way to
[the bare step](flow-control.md).

## Against other systems

![Steps a second, and the stall at a model's pace, for Sluice, Valkey with a replica, and SST](figures-of-0.1.0.png)

Valkey with a replica is the only peer whose acknowledged put survives a server's loss. ADIOS2 SST
moves each byte once where Sluice moves it twice, and survives nothing.

### Capacity

`bench/compare.py --tests capacity --rounds 5 --shards 16`, in steps a second. Valkey has 16 shards, which beat 8.

| Workload | Sluice | Valkey + replica | SST |
|---|---|---|---|
| `bulk` | 7.85, 9.05, 8.95, 8.53, 8.51 | 3.17, 3.15, 3.03, 3.14, 3.15 | 6.72, 6.87, 6.77, 6.75, 6.71 |
| `many` | 27.4, 26.1, 25.9, 25.0, 23.9 | 12.3, 12.7, 12.4, 12.1, 12.2 | 17.3, 24.9, 20.3, 17.4, 20.8 |
| `tiny` | 296, 283, 260, 254, 260 | 216, 194, 165, 165, 163 | 170, 153, 145, 142, 156 |

Ratios move from one machine to the next. The second in each pair is from five rounds on another, at `74ecc23`, which the plot shows.

| Workload | Against Valkey | Target | Against SST | Target |
|---|---|---|---|---|
| `bulk` | 2.71x; 2.80x | 2.5x: **met** | 1.26x; 1.30x | 1.0x: **met** |
| `many` | 2.11x; 2.14x | 2.5x: **missed** | 1.27x; 1.10x | 1.5x: **missed** |
| `tiny` | 1.57x; 1.36x | 2x: **missed** | 1.70x; 1.76x | 2x: **missed** |

`bulk` and `many` are bound by two hops of the kernel's TCP, its wake-ups and [memory traffic](memory-traffic.md). In `many`, these machines'
scheduler also [leaves a quarter of the cores idle](packets.md#many-where-the-idle-third-is) while ranks queue. With no parity and one
fragment a put, `many` gains only 9%: see [lending](lending.md). `tiny` waits for the log. A
quorum orders every put after it is stored, and every node applies it: see [small steps](small-steps.md).

### Stall at a model's pace

`bench/compare.py --tests pace --shards 16`, at `74ecc23`: the slowest producer's p99 stall in ms, with 1 s of
compute a step. Over 10 or 18 timed steps, the p99 is the worst step.

| Workload | Sluice, blocking | Valkey + replica | Target 0.4x | Sluice, non-blocking | SST | Target 0.25x |
|---|---|---|---|---|---|---|
| `bulk` | 88, 96, 119 | 303, 338, 301 | 0.32x: **met** | 6.4, 6.8, 5.4 | 54, 58, 61 | 0.11x: **met** |
| `many` | 46, 44, 40 | 128, 127, 122 | 0.35x: **met** | 8.8, 6.5, 23.5 | 47, 42, 41 | 0.21x: **met**, but not in the third run |

## Against the baseline

`sluice bench bench/workloads/NAME.json`, alternately with the baseline, commit `280226d`, each with its own
workload files. Producers meet at a barrier after each step.

| Workload | Baseline, GB/s written | Now, GB/s written | Ratio | Now, median stall in ms |
|---|---|---|---|---|
| `bulk` | 6.53, 6.27, 6.82 | 9.69, 10.20, 9.40 | 1.48x | 92, 81, 96 |
| `many` | 5.66, 5.32, 5.54 | 6.83, 7.14, 6.73 | 1.23x | 35, 32, 36 |
| `tiny` | 0.133, 0.127, 0.128 | 0.212, 0.241, 0.252 | 1.88x | 3.9, 3.4, 3.3 |
| `ocean` | 4.28, 4.33, 4.34 | 4.86, 5.01, 4.72 | 1.12x | 79, 78, 81 |
| `transposed` | 1.79, 1.87, 1.83 | 4.17, 4.22, 4.19 | 2.29x | 59, 61, 60 |
| `scattered` | 2.35, 2.39, 2.40 | 5.49, 5.64, 5.14 | 2.30x | 45, 43, 49 |
| `lockstep` | 2.24, 2.58, 2.47 | 2.60, 2.82, 2.85 | 1.14x | 7.4, 7.1, 7.0 |
| `one-huge-rank` | 1.76, 1.87, 1.93 | 4.68, 4.91, 4.76 | 2.54x | 36, 32, 32 |
| `small-arrays` | 4.48, 4.70, 4.77 | 4.96, 5.14, 4.84 | 1.06x | 48, 47, 50 |
| `thin-section` | 9.53, 9.85, 9.60 | 8.83, 8.78, 8.51 | **0.92x** | 28, 28, 29 |
| `tidewater-one-machine` | 3.16, 3.61, 3.61 | 3.21, 3.54, 3.33 | **0.92x** | 572, 531, 556 |
| `bulk --parity 0` | 6.68, 7.14, 6.89 | 10.07, 10.99, 9.76 | 1.46x | 89, 77, 94 |
| `many --parity 0` | 5.45, 5.74, 5.95 | 6.66, 7.35, 6.95 | 1.21x | 36, 32, 35 |

`thin-section` and `tidewater-one-machine` are slower than the baseline. On two other machines `thin-section` was 2 to 3% slower. The cause is
[not known](packets.md#still-slower-than-the-baseline), and is not the nodes' check of what arrives.
The baseline verifies less of `ocean`'s fill values. `scattered` has 192 MiB more memory for each
node's ledger, which the baseline took without counting it.

**Protection** costs 4% of the rate on `bulk`, and 2% on `many`; on another machine, 9% and 6%. Its parity takes an eighth more memory.

## Real shapes and memory

From the same runs:

| Target | Result |
|---|---|
| `ocean` moves at least 70% of `many`'s bytes, written plus read | **Met:** 78%. It reads 5.82, 6.00, 5.65 GB/s |
| `tidewater-one-machine` reaches 70% of `ocean`'s written bytes | **Missed here:** 68%; by rounds, 66, 71 and 70%. **Met on another machine,** at `f3a0af0`: 72%; by rounds, 73, 75, 64 and 74% |
| It stays inside its memory | **Met:** no node passed 284 of its 320 MiB |
| A thin section moves little more than its own bytes | **Met:** in `thin-section`, nodes send 1.006 bytes for each byte wanted |
| 400 small arrays cost time by their bytes | **Met:** one put a rank, at 73% of `many`'s rate |
| Thousands of scattered runs cost time by their bytes | **Met:** one put a rank, at 80% of `many`'s rate. |
| At most 1.2 bytes of node memory a live byte, on 10 nodes | **Met** by the median: 1.26, 1.19, 1.16 in `ocean`, and 1.13, 1.15, 1.23, 1.24 on the other machine |

The memory figure is one look at a running cluster, and puts in flight raise it: `many`, on 9 nodes,
showed 1.32, 1.34 and 1.38. Puts under 128 KiB are mirrored, and take 2.

`ocean` pays about 4% on loopback for [having nodes gather](pacing-replies.md#what-gathering-costs-on-loopback) what its
readers want, which real links repay.

In `tidewater-one-machine`, 4,608 ranks and 64 nodes share 32 cores. They all run from cold
caches and each entry of the log wakes 64 replicas, so no one function leads
([profile](scale.md#tidewater-on-one-machine)). The slowest shape of large steps is
`lockstep`, where puts and gets never overlap.

## Languages

On large arrays, C, Fortran and Python run at the speed of C++. [Speed by language](older-figures.md#languages)
has the timings of `bench/languages/run.py`, with their machine.

## While nodes fail

`sluice bench bench/workloads/node-faults.json`, at `74ecc23`, alternately with the same workload without its events,
whose worst stalls were 76, 60 and 72 ms. A fault's stall is the worst in `per_step` from its step until
the next event's, less that of the run before it.

| Fault | Worst stall beyond the fault-free run's, ms | Target | Protected again |
|---|---|---|---|
| A node crashes, and restarts with no disk | None, 15, 7 | 100: **met** | 0.46, 0.47, 0.49 s after its restart |
| A node crashes for good | 391, none, none | 100: **met** in two runs of three | As it is declared dead, 5.0 to 5.6 s after the crash |
| A node pauses for 3 s | 190, 208, 165 | 300: **met** | Within 0.09 s of resuming |
| The leader crashes, and restarts | 352, 322, 271 | 1,000: **met** | 0.13, 0.14, 0.13 s after its restart |
| The leader pauses for 3 s | 364, 352, 383 | 1,000: **met** | Within 0.01 s of resuming |

The node that crashes for good may have become the leader in the earlier faults, and the 391 is the size of an election. In
[six runs that recorded who led](benchmark-overhead.md), its crash was slow only the one time that it did.
One run at `bfe024a` had worst stalls of 52, 51, 236, 415 and 454 ms, in the table's order and with nothing subtracted.

Those runs hold one or two steps at a time. To time repair with more, the workload is cut to 6 steps,
with `hold_consumers` from step 2, and at step 5 a `delay_producer` and a `kill_node` with `wipe`. Three
whole steps and most of a fourth are then resident, 1.7 GB in all, and no other puts or gets compete.
These runs are at `44f910b`.

| The lost node | Protected again | Target |
|---|---|---|
| Restarts with no disk | 0.74, 0.57, 0.63 s after its restart | 3 s: **met** |
| Stays away | 0.11 s after it is declared dead, in all three runs | 3 s: **met** |

Repair from flash takes as long as the devices need: [the journal](repair-pace.md) has such runs.
[Under pressure](older-figures.md#under-pressure) has the late producer, the spill burst and memory.

## Separate machines

Virtual machines with AMD EPYC cores: two for each staging machine, four for each rank machine. Their
network is a tunnel that runs on those same cores, with a round trip of 2 ms, and their speeds differ by
up to 1.7 times. Each figure is one run unless more are listed.
The command is `sluice bench WORKLOAD --cluster FILE --hosts N`. No commit after `405ef6e` has run on them.

### Tidewater

`tidewater.json` has 4,096 producers, 512 consumers and steps of 15.6 GB. Its 64 nodes have a machine each. Rows are from one of two
sets of runs: **A** at `405ef6e` with 32 rank machines, and **B** at `ea6a211` with 64. B's nodes did not pace replies, and gathered few selections.

| Measure | Set | Result | Target |
|---|---|---|---|
| Capacity over 20 steps | A | 6.25 GB/s | |
| | B | 6.03, 7.13, 7.04 GB/s | |
| Against `bare_tcp` just before, in both directions at once, of which a step needs 2.125 bytes a byte | A | 34% of 39.6 GB/s | 85%: **missed** |
| | B | 40%, 47%, 46% of 31.8, 32.4, 32.3 GB/s | 85%: **missed** |
| Per node, against 9 nodes with the same ranks and bytes each (1.12, 1.23, 1.21 GB/s) | B | 82%, by medians | 80%: **met**, within the noise |
| Links capped at 800 Mbit/s, over 14 steps: 8+1 against a mirror | A | 4.77 and 2.84 GB/s, so 1.68x of a possible 1.78 | 1.6x: **met** |
| The model's time lost, with 8 s of compute and non-blocking puts | A | 0.4%; worst stall 43 ms | 1%: **met** |
| From the last seal to the last waiting reader, with 3 s of compute | B | median 32 ms, worst 73 | 100 ms: **met** |
| The same with no compute, on capped links | A | median 27 ms, worst 96; an untimed step took 101 | **met**, barely |
| The same uncapped | A | median 31 ms; one step took 158, and the others at most 50 | **missed** in one step of 18 |

A step waits for its slowest machine, which `bare_tcp` does not, and the tunnel charges by the packet. In A, packets averaged 11 kB against
`bare_tcp`'s 44, and nodes were half idle; which of the two causes leads is not known. On 10 nodes Sluice reaches 56 to 59% of `bare_tcp`. Machines vary: on
another set, both were 1.6 times as fast. [The journal](pacing-replies.md) has every run, and why parity once led a mirror by only 1.5 times.

**Three faults at once** are in [Under pressure](figures-of-0.2.0.md#repair-under-load).

