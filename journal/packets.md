# Counting packets

**Problem.** With thousands of ranks, a step's cost lies in its packets, which a profile does not show.

**Choice.** Small reads for one node leave together, up to 1 MiB at a time.

`tidewater-one-machine` stood at 68% of `ocean`, against a target of 70, and three profiles had been
[flat](scale.md#tidewater-on-one-machine). A profile charges a packet to twenty functions. So this time I counted them, by the kind of
connection, from the kernel's counters for each socket over 25 steps ([census.py](alternatives/packets/census.py)).

| A step, in thousands | Packets with data | Bare acknowledgements |
|---|--:|--:|
| Puts: 33,000 fragments | 68 | 37 |
| Their replies | 34 | 34 |
| Requests to read | 31 | 3 |
| Their replies | 53 | 25 |
| Calls to gateways, both ways | 28 | 15 |
| Between nodes | 16 | 8 |

A put's fragments go to different nodes, so nothing there can share a packet. But a reader has only 12 nodes, and sent five requests to
each in a step, one at a time. It read each put in order, and a put's fragments are on different nodes *by design*.

## What was tried

Variants were [flipped within one run](memory-traffic.md#measuring-1-on-a-machine-that-drifts-by-10), 26 to 30 times each. Figures are the change in steps a second, with its standard error.
The switches are in [switches.patch](alternatives/packets/switches.patch).

| Variant | `tidewater-one-machine` | Packets |
|---|---|--:|
| Readers have a fixed window of 8 MiB | +2.6% ±1.6 | -4% |
| Small reads for one node leave together, up to 256 KiB, from the next 64 | +8.3% ±2.8 | -14% |
| Up to 512 KiB | +11.5% ±2.0; +7.6% ±3.2 | -15% |
| That, and no more than the window | +6.5% ±2.6 | -12% |
| Up to 1 MiB, from the next 128 | +11.9% ±0.9 | -14% |
| Writers have a fixed window | +1.5% ±2.4 | 0 |
| No pings from waiting clients | -0.7% ±3.0 | 0 |
| Entries far apart while much of a step is missing | +1.4% ±2.0 | -2% |
| `SCHED_BATCH` for data threads; for control threads (8 turns) | -6.3; -1.0, each ±3.2 | |

**Kept: up to 1 MiB from the next 128, and no more than the window.** The window's bound may cost a point, but without it a crowded link
would meet bursts thirty times what its window allows. Reads of 128 KiB or more stay as they were, since bundling them gave `many` nothing (-1.1% ±1.3), and so do reads from flash.

- **The wrong guess** was that a wide window would do the same, since requests that are ready together already shared a packet. It halved the requests' packets and gained little.
  I then almost gave up on reads. Why bundles gain three times as much I did not establish. They also keep a reader on one socket at a time.
- Eight turns are too few on this workload. Two such runs put one variant at -7.9% and +8.9%, each ±3.5.

Four alternations of whole runs, on a machine that ran nothing else, in GB/s. In the third of the later build, the host took 24 s of CPU from it.

| | Before | After | By medians |
|---|---|---|--:|
| `tidewater-one-machine` | 3.44, 3.31, 3.22, 3.23 | 3.66, 3.62, 3.16, 3.46 | +8% |
| `ocean` | 5.00, 4.85, 4.61, 4.48 | 5.04, 4.85, 4.92, 4.65 | +3% |
| `transposed` | 4.02, 4.11, 4.01, 3.81 | 4.12, 4.13, 4.05, 4.16 | +3% |
| `scattered` | 5.00, 5.18, 5.42, 4.79 | 5.23, 5.26, 5.09, 5.30 | +3% |
| `thin-section` | 8.46, 8.64, 8.98, 8.31 | 8.85, 8.49, 8.35, 8.26 | -2% |
| `many --no-barrier` | 7.22, 7.16, 7.69, 6.68 | 7.26, 7.28, 6.63, 7.10 | 0 |
| `tiny --no-barrier` | 0.324, 0.328, 0.337, 0.313 | 0.318, 0.319, 0.314, 0.320 | -2% |

On links capped at 800 Mbit/s, between network namespaces with 10 nodes and Tidewater's bytes for each, the old build gave 0.516 and 0.549 GB/s, and the new 0.505 and 0.568.
Between machines, where a tunnel [charged by the packet](pacing-replies.md), it has not been measured.

On a second such machine the later build made 3.21, 3.54 and 3.33 GB/s, which is 68% of its `ocean`, against 72% on the first. So the target is at the edge, not passed.

## Still slower than the baseline

That machine also put `thin-section` and `tidewater-one-machine` at 0.92 of the baseline. Both gather their puts and lend nothing, so I suspected the
check on arrival again, on a processor with no AVX-512. On a third machine, an EPYC of the Zen 3 kind, `thin-section` was 3% behind, and I flipped the suspects 48 times there.

| Switched off | Rate, ±1 |
|---|--:|
| The check on arrival | -0.8% |
| Landing in scratch | -2.1% |
| Both | -2.1% |
| Prefetching for checksums | -1.0% |
| Turns | -1.1% |

None is the cause. Both builds leave 31% of the machine idle, and their profiles differ by under 3 points in any group of threads but control, where the later one is cheaper.
I did not bisect the history on such a machine, and that is the next thing to try.

## `many`: holding back early commits

Control threads take a seventh of `many`'s CPU, because its 256 commits come in some 80 entries. Only a step's last commits are urgent. So the leader
waited between entries for as long as the missing bytes would take at 100 or 50 GB/s, which gave +4.3% ±2.0 and +5.4% ±1.7.

It is not kept. Where ranks have their own cores, all commits come at once, each looks early, and the slowest producer pays the whole wait, for CPU that nobody wanted.
Other streams' calls would wait too. The stall matters more than capacity, and `many` needs 17%.

## `many`: where the idle third is

In one trace 29% of the machine was idle, with 150 threads runnable on average. Fewer than 32 were runnable for only 5% of the cores' time.
Rebuilding the run queues from the scheduler's events ([run_queues.py](alternatives/packets/run_queues.py)) showed why. When a step is admitted, 256 producers wake at once
and pile up on a few cores. Queues of 20 to 29 then stood for 15 ms, while a third of the cores went idle for up to 2 ms at a time and took nothing from them. Over half of all wake-ups went to a busy
core while at least three were idle.

That is this virtual machine's scheduler, and it is a larger loss than any in Sluice's code. [Pinning, and letting few puts go at a time](lending.md#what-else-was-tried-on-many),
had already failed to recover it. A model pins one rank to a core, so it should not meet this.
