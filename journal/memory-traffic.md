# Memory traffic, packets and two locks

**Problem.** A busy machine is limited by passes over cold memory, by packets and by locks.

**Choice.** A data thread receives into one warm buffer, a large get writes with non-temporal stores, and the replies to
requests that came together leave together.

`thin-section` ran at 0.95 of the baseline for no known reason, `ocean` and `transposed` were the slowest
shapes, and `many` and `bulk` fell short of 2.5 times Valkey. This round ran on a 32-core EPYC virtual machine
with 1 MiB of L2 a core. Its speed fell by a quarter in the course of an hour.

## Measuring 1% on a machine that drifts by 10

Alternating whole runs resolves about 5%, and earlier rounds threw away real gains below that. Here the
switches live in a shared file, and a script flips them **within one run**, every few steps, in random
order. To compare two builds, each has its own cluster, and they take turns of a few steps.

Figures are the change in steps a second against the neighbouring turns, and its standard error, from 10 to 84
turns. Two copies of one build differed by +0.1% ±0.8. Several figures are several runs. `many` and `bulk` have
no barrier. A switch that is read twice for one request must be latched: one was not, and the benchmark caught the wrong values.

The scripts and every variant are in [alternatives/memory-traffic](alternatives/memory-traffic), as written.

## What limits a busy machine

Every pass over cold payload ran at 6 to 13 GB/s a core, whether a hash, `memcpy` or the kernel made it, and
prefetching hardly moved that. A step of `thin-section` took 206 ms of CPU on 12 cores and 300 on 32.

| GB/s over cold memory | Read | Ordinary stores | `rep movsb` of 4 KiB, as the kernel copies | Non-temporal stores |
|---|--:|--:|--:|--:|
| One core | 41 | 32 | 21 | 61 |
| 32 cores | 199 | 124 | 130 | 210 |

By my count `ocean` moves about 7 GB through memory in a step of 37 ms, which is near that limit.
[An earlier round](lending.md) had ruled memory out for `many` by counting only its copies. An ordinary store reads
the line that it overwrites, so the passes worth changing are those that *write* cold memory.

## `thin-section`: it was the check after all

Here the regression was 2%: -2.7, -1.5, -0.4 and -1.9% ±0.4 to 1.3. The two profiles differ in one place, the hash on the
data threads, at 2.4% of the machine against 1.3.

| Switched off | Rate |
|---|---|
| The check on arrival, 15 turns | +0.2% ±1.1 |
| **The check on arrival, 84 turns** | **+1.3% ±0.4**, and 2.8% ±0.5 less CPU |
| Turns; the adaptive window; prefetching for checksums | +0.4; +0.4; -1.3, each ±1 |

The earlier trial that cleared the check had runs 8% apart. The other workloads hide its cost, since they gain from lending, on the way in or out.
This one gathers its puts and reads almost nothing. The machine that showed 5% was not available, so the rest of its gap is unexplained.

The check stays, and is now paid for. A fragment lands in its thread's warm scratch, is checked there, and
is streamed to the arena. That is one more copy and one less read of memory.

| Against landing in the arena | `thin-section` | `ocean` | `bulk` | `many` | `lockstep` |
|---|---|---|---|---|---|
| **One buffer a thread; others land in the arena** | +1.2, +3.3 | +2.0 ±1.4 | -0.2 ±1.6 | +0.6 ±2.1 | -0.7 ±0.4 |
| Two buffers | +2.6 ±0.7 | | | | |
| As many as arrive at once | +4.4, +0.8 | +2.4 ±1.8 | -1.3, +0.9 | -0.6, -0.8 | 0.0 |

`thin-section` is then 2.5% ±0.5 above the baseline. Starting the parity with `memmove`, where `std::ranges::copy` had
made a loop, gave a further 1.0% ±0.6.

## Streaming a get's output

A get of 4 MiB or more writes whole cache lines with non-temporal stores, and prefetches only the ends of each run. Holes are filled in the same way.

| Scatter of 228-byte rows, GB/s | `memcpy` | **SSE2** | SSE2, ends inline | AVX-512, ends masked |
|---|--:|--:|--:|--:|
| One core | 13.0 | 19.2 | 20.9 | 21.9 |
| 32 cores | 96 | 128 | 133 | 134 |

SSE2 needs no dispatch. `small-arrays` gained 5.2% ±1.2 and `scattered` 5.4% ±1.8. `ocean` gained 2.0, 8.8, 6.8 and 3.2% with AVX-512.
With SSE2 it gave -0.7% ±2.3 alone, and 5.4 and 7.4% beside small changes in the same run.

Contiguous gets, which the kernel used to write in place, go through scratch for the same reason. `bulk` gained 2.1 and 4.1%,
`one-huge-rank` 4.6% ±3.2, and `many` 1.9, 1.5 and 2.3%. **A lone reader of 16 MiB on an idle machine lost 4.8% ±2.1**, since its
output had fitted the L3. Ranks seldom have a machine to themselves, so one threshold serves.

## `transposed`: 35,000 small reads a step

Its data threads were the limit, and yet slept on two locks.

| Change, each on top of the last | Rate | Packets a step |
|---|---|--:|
| As it was | | 43,000 |
| Small requests are replaced only when half have been answered | +5.8, +1.4%; 8 to 10% less CPU | 32,000 |
| Each thread gathers into its own scratch, and sends a connection's replies before it turns to the next | +23% ±4 | 31,000 |
| The index's lock spins briefly | +10% | 30,000 |

The scratch gained nothing without the early send, because a turn's replies overflowed it. Sending each reply at once made 89,000
packets and lost 19%. Scratch from `malloc` did as well as the thread's own, but has no bound.

## Pipes and packets

A quarter of the machine's time in `many` is spent sending and receiving packets, at about 6 µs each with their wake-ups.

| Change | `many` | `bulk` | `lockstep` |
|---|---|---|---|
| `TCP_CORK` around each lent reply | +0.3, -0.5; 8% fewer packets | +2.9 ±3.9 | |
| **Corked until the requests that came together are answered** | +1.0 ±1.4; 12% fewer | +1.8 ±1.6 | +8.1 ±0.9 |
| One pipe for a turn of the loop | +0.7 ±1.1 | | |
| **That, of 256 KiB** | +2.3 ±1.7 | +2.2 | |
| A large pipe kept for good | +4.0, +4.3, ±2 | +3.8 ±2.1 | |

The last row is not kept. 256 ranks would hold all the pipe buffers that Linux allows a user other than root, and that user's other pipes would shrink.

## What did not help

| Variant | Result |
|---|---|
| Lending gathered scratch, held until the answer | `thin-section` -10.8%, `ocean` -5.8%: the gather then writes cold memory |
| Streaming it to a ring of huge pages, and lending that | +1.5% ±0.7 and +1.6% ±1.5, for 8 MiB or more in every rank |
| A window of 512 KiB, so that socket pages stay in cache | -3.1% and -9.1% |
| Prefetching the blocks that a selection touches | From -3.6 to +6.8% over three workloads; about +1 |
| The same, non-temporally | About +2%, but it depends on which cache that hint fills, and only one processor was at hand |
| In the strided loops: the last line too, `prefetchw`, non-temporal hints, a lead of 2 KiB, no prefetch | `ocean` 0.0, -0.3, +3.1, -0.5, -2.7, each ±2 |
| Non-temporal prefetch for all checksums | `bulk` +1.4% ±1.4, `ocean` +0.6% ±1.8 |
| Reading the first fragment of every put, then the second, so that neighbours' rows meet in cache | `ocean` -2.5% ±2.1, `small-arrays` +3.0% ±1.3 |
| Large reads in bursts too | +1.5 to 1.9%, ±1.5 to 2.3. It changes what crowded links were tuned with |
| No pacer | `ocean` -1.1% ±1.8 |
| Hulls in place of gathering, as a bound | `ocean` +4.3%, `small-arrays` +5.1%, for more bytes on the link |

## In all

Builds taking turns, against the start of this round. The later build also has a small change to the loop's bell.

| `transposed` | `small-arrays` | `bulk` | `ocean` | `lockstep` | `many` | `thin-section` |
|---|---|---|---|---|---|---|
| +61% ±4 | +6.7% | +5.6% ±1.4 | +5.3% | +4.9% | +4.8% ±1.2 | +4.5% |

Against the baseline, `ocean` is at 1.12, `small-arrays` at 1.15 and `lockstep` at 1.08.

`many` needed 17%. With no parity and one fragment a put it had gained only 9%, so no saving for each fragment can give that. A fifth of the machine is still
idle while tasks queue, and control messages take an eighth. None of this round has run between machines.

## On a quiet machine

Five alternations of whole runs, on a machine that ran nothing else, with an older kernel. GB/s, as the median and range.

| | Start of the round | End | |
|---|---|---|--:|
| `ocean` | 4.39 (4.37 to 4.66) | 4.98 (4.76 to 5.12) | +14% |
| `many --no-barrier` | 6.96 (6.73 to 7.19) | 7.60 (7.35 to 7.92) | +9% |
| `thin-section` | 8.83 (8.74 to 9.35) | 8.91 (8.65 to 9.36) | Level |
| `tiny --no-barrier` | 0.310 (0.270 to 0.329) | 0.309 (0.291 to 0.323) | Level |
| `tidewater-one-machine` | 3.39 (3.30 to 3.51) | 3.39 (3.33 to 3.54) | Level |

So `thin-section`'s gain did not carry over, and there it is still 2% under the baseline. `many`'s gain does not show
against Valkey either: 2.14 and 2.12 times, against 2.14 and 1.97 before. In the comparison's own runs on this machine it made 7.0 GB/s,
not 7.6, and I do not know why. `tidewater-one-machine` fell from 77% of `ocean` to 68%, only because `ocean` gained.

Corking and bursts were also run on links capped at 800 Mbit/s, between network namespaces on one loaded machine: 10 nodes, with Tidewater's ranks and
bytes for each. The old build gave 0.526 and 0.539 GB/s, and the new 0.560 and 0.530, with worst seals of 22, 24, 25 and 33 ms. A mirror gave 0.407. So nothing
changed there, but that set-up holds both builds to about 1.3 times a mirror, and says little about the 1.68 between machines.
