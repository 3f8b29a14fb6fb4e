# The stall at full size

## The questions

One machine has not the cores for 24,576 processes, nor a network that charges for each packet. So the 224 machines of [the earlier tables](where-the-time-goes.md) must answer these:

1. Before any change: which functions take a rank host's core during a put, and which take the nodes' control threads while readers catch up?
2. After the changes: how far are the stall and the step from the bare ones, in turn with 0.6.0 on the same machines?
3. What does a rack's loss add to the stall, and are nodes still declared dead with no fault?

## Before the changes

The pool had no room for 224 machines at first, so this ran at a quarter of the size: 48 hosts of 128 ranks, and the same 128 nodes on 8 machines. The calm stall was 1.2 to 2.0 s.

- **A host's time.** Of its busy samples, the tunnel had 38%, the ranks' kernel 29% and their programs 27%. No function of Sluice had over 2%. So packets were the thing to cut, and wake-ups next.
- **The bare put depends on its plan.** It took 1.5 to 1.8 s with all 107 senders at once, and 0.6 to 0.8 s with 16 at a time.
- **Beside readers that caught up,** stalls were 3.9 to 9.2 s, and a third of a put's time was its commit. Control threads took three times the CPU of the data threads, half of it in the kernel. The lead changed once, and nodes were shunned 154 times, with no fault.

## Method

As in the earlier tables: 128 nodes on 32 machines of 4 cores, and 128 ranks on each of 192 hosts of one core, with `lockstep`. Releases took turns on the same machines. Every value was verified, and each run's first step is left out.
The three runs with all changes are of two builds, of which only the later has [the nodes' part](load-is-not-death.md). The first of them was also the first on those machines.

**The limit** is the bare step, run twice between the others. Its put took 1.07 to 1.54 s in requests of 64 KiB, with a median of 1.2, and 0.80 to 1.00 s in requests of 256 KiB.
Its get took 0.72 to 2.14 s in those, with a median of 1.0, and 1.9 to 3.5 s in the smaller ones. I count 1.2 s for the put, as earlier tables did, and 2.2 s for the step.

## The stall and the step

| Runs of 2,048 cells | 0.6.0 | [Starved hosts](starved-hosts.md), [fewer control packets](control-packets.md), [leaner ranks](what-a-rank-costs.md) | Also [combined puts](combined-puts.md) | Goal |
|---|---|---|---|---|
| Stalls, s, a run to each group | 5.2 4.4 6.1 3.3 2.6; 3.5 4.1 4.0 3.7 3.0; 2.7 4.6 4.4 4.2 2.7 | 5.4 2.8 3.6 4.7 2.7 | 4.6 2.3 3.1 3.5 2.1; 2.5 2.5 2.3 2.0 3.0; 3.6 3.1 1.9 3.2 2.6 | |
| **Their median, over the bare put** | **4.0: 3.3** | 3.6: 3.0 | **2.6: 2.2** | 1.4 |
| Whole steps, s | 12.4 12.8 14.3 10.3 12.6; 10.6 10.9 8.3 9.6 10.6; 11.5 13.4 12.4 11.4 6.5 | 9.6 5.1 7.6 9.9 5.8 | 6.7 4.9 5.4 6.1 4.4; 4.3 5.4 6.4 4.5 5.5; 5.1 5.4 4.2 6.9 4.8 | |
| **Their median, over the bare step** | **11.4: 5.2** | 7.6: 3.5 | **5.4: 2.5** | 1.5 |
| First steps | 19.6, 15.8, 14.8 | 9.9 | 10.1, 8.1, 10.1 | |
| The median host's put, in the median step: s | 1.19 | 0.92 | 0.70 | |
| Its packets | 5,600 | 3,500 | 1,720 | 2,000 |
| Its CPU, s | 0.79 | 0.62 | 0.38 | Half |
| MB of the slowest get of every other host, where 28 are needed | 43 to 79 | 28 to 34 | 28 to 43 | 32 |

| Runs of 128 cells, one run each | 0.6.0 | All changes | Goal |
|---|---|---|---|
| Stalls, s | 7.0, 6.6, 4.0 | 3.5, 2.4, 3.9 | |
| Whole steps, and their median over the bare one | 23.3, 23.6, 20.4: 10.6 | 8.2, 7.4, 8.9: 3.7 | 2 |
| The median host's get, MB | 67, 111, 59 | 30, 56, 64 | 32 |

## Where the time goes

These are the last run of each.

| | 0.6.0 | All changes |
|---|---|---|
| **Put:** half of the hosts were done after, s | 1.1 to 1.7 | 0.7 to 0.8 |
| 90% of them | 1.2 to 1.9 | 0.8 to 1.0 |
| The last | 3.1 to 4.9 | 2.1 to 3.8 |
| One put: the median; the slowest 1% | 0.66; 1.7 | 0.50; 1.0 |
| Its time went to room; storing, with the host's queue and being carried; its own commit | 4%; 75%; 15% | 7%; 88%; 4% |
| Rank hosts up to the 90%: programs; kernel; stolen; idle | 22%; 39%; 14%; 26% | 22%; 31%; 6%; 41% |
| Staging machines, likewise | 16%; 40%; 6%; 38% | 14%; 36%; 6%; 44% |
| **Get:** half of the hosts were done after, s | 0.8 to 3.0 | 0.8 to 1.3 |
| 90% of them | 0.9 to 3.8 | 0.9 to 1.5 |
| The last | 3.5 to 8.7 | 1.9 to 3.7 |
| One get: the median; the slowest 1% | 0.90; 4.0 | 1.0; 1.6 |
| Rank hosts, as above | 21%; 42%; 12%; 25% | 18%; 37%; 7%; 37% |
| Staging machines | 13%; 33%; 6%; 49% | 14%; 32%; 6%; 48% |

No disk was busy. The hypervisors took more in the older release's run, which flatters the comparison.

**Nine hosts in ten are now done before the bare put's slowest. The stall is the tail: three or four slow machines.** The same ones were last with both releases. They began on time and were never idle.
In the steps in which it was last, one took 1.3 to 1.8 s of CPU where a typical host took 0.4, and had 1.3 to 1.7 s stolen besides. With 0.6.0 it took 1.6 to 2.7 s. It moved 2,500 to 4,000 packets, so it also combined less than the others.

## What stands in the way

1. **A slow host's CPU.** Its bytes must pass through its own core. Wake-ups are [the largest part that is left](what-a-rank-costs.md), and they grow with the time that a put waits.
2. **Slow hosts combined least.** Riders left live carriers in the first step, and then went alone for four puts. The pause after a failure is now shorter. One run with that change ended well, but its records were not fetched, so its gain is not measured.
3. **Gets in runs of 128 cells still moved twice their bytes** in two of three steps. On one machine they move 1.05 times. That is not traced.
4. **The first step** stalls for 4.6 to 5.5 s, of which the slowest put spends about 2 in its commit. That is not traced either.

## A rack is lost

One run of the newest build had `--survive rack`, and readers that were held from step 3 to step 16. The rack of the lowest ids was cut off 72 s after the nodes were started, and lost its power 13 s later.
**Nothing was lost, and every value was right. The goals are missed.** The median stall of all steps was 2.1 s. The worst while the readers were held was 10.4 s, and the worst of the run 12.4. Release 0.6.0 had [20 s](between-machines-0.6.0.md), on other machines.

The hosts' records were over the size that could be fetched, and I gave the machines back before I saw that. So I know neither in which step the fault fell, nor what the last puts waited for. Next time, fetch the report alone first, and look before giving back.

**Two live nodes of one other machine were declared dead** in that run, and returned. In the nine runs with no fault, of either release, none was.
