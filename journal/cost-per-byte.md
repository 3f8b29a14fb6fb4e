# The cost per byte and per box

**Problem.** Large steps, and steps of many boxes, cost too much CPU.

**Choice.** Checksums prefetch the next block, the arena is in huge pages, and readers keep their plans from step to step.
Socket options and scheduling policies gained nothing.

[The first round](speed.md) left `bulk` and `many` at about 2.1 times Valkey with a replica, a third of
the cores idle, and `scattered` at 57% of `many`. This round ran on a 32-core EPYC virtual machine about
1.8 times as fast, which builds and simulations shared. One binary gave `bulk` from 9.7 to 13.3 steps a
second within two minutes. So variants were switched by the environment and run alternately, and CPU
time a step was read beside the rate. They are in [alternatives/cost-per-byte](alternatives/cost-per-byte).

## Where the time goes

| Cores, and what leads | `bulk` | `many` |
|---|---|---|
| Producers | 8.6: checksums 20%, the benchmark's values 18%, zeroing socket pages 12% | 8.9: sending 41% |
| Data threads | 9.2: the copy into the arena 38%, lending 29% | 7.9: receiving 32%, lending 32% |
| Consumers | 5.0: the copy out of the socket 39%, verifying 22% | 4.4: the same copy 38% |
| Control threads | under 1 | 2.9 |
| Idle | 7.6 | 6.9 |

Checksums run at 66 GB/s in cache, so their share is the first touch of cold memory.

## What helped

| Change | Effect |
|---|---|
| Prefetching the next block while one is checksummed | From memory, one core: 14.5, 16.2, 12.9 GB/s became 23.0, 27.2, 25.2. `bulk`, median of 5: 12.8 to 13.8 steps a second, with 11% less CPU |
| The arena in huge pages | `many`, median of 7: 28.8 to 32.4, with 8% less CPU. Mapping 1 GiB: 0.75 to 0.36 s. Unmapping it: 0.44 to 0.005 s |
| [Threads for huge transfers](client-threads.md) | `one-huge-rank` 10 to 23; `bulk` 4% |

Huge pages had been tried and dropped in the first round. Tried the same way again, they raised the CPU time of a run,
because `MADV_COLLAPSE` on a full arena copies it. On a file that has one small page in each stretch of
2 MiB it allocates huge pages outright, even where the system gives shared memory none.

## What did not

`many`, medians of 7 or 8 alternating runs:

| | Steps a second | CPU, ms a step |
|---|--:|--:|
| As it is | 37.7 | 579 |
| `TCP_CORK` around a lent span and its checksums | 38.0 | 570 |
| `SO_RCVLOWAT` set to the rest of the body | 35.7 | 596 |
| A fixed window of 8 MiB | 38.2 | 572 |
| All three, refilling the window only when it is half empty | 37.7 | 560 |
| On a busier machine: as it is, then socket buffers of 4 MiB | 32.4, 30.0 | 640, 633 |

In three to five runs each, these gave nothing or lost: no quick acknowledgements, `SCHED_BATCH` for data
threads (8% slower) or ranks (13%), and prefetching a body's landing place. Large socket buffers gave `bulk` 15.2 and 13.4 against 11.7 and 12.3 at
first, and nothing when that was repeated.

The bare data path of [the parity trial](parity.md), with no ledger, ran back to back with `bulk` on a
loaded machine: 9.6 and 9.4 GB/s, against Sluice's 10.6 and 11.9. What is left is the kernel's three
copies and its wake-ups. Producers could lend their pages and save one copy, but I found no safe form.
A socket that was routed around still points into the caller's array. The node could check checksums
as bytes arrive, at the cost of much of the gain, but would still be sent whatever the model wrote there next.
(That cost was a guess, and wrong: see [lending the producer's pages](lending.md).)

## Polling among scheduling groups

Linux gives each session a scheduling group, and each node has a session. `sched_yield` gives way only
inside the group, so control threads that [polled](small-steps.md) held cores that ranks wanted: 6.0
cores in `many`, up from 2.9.

| Medians of 4 | `many` | Its CPU, ms a step | `lockstep` |
|---|--:|--:|--:|
| Polling after any short wait | 23.9 | 854 | 53.6 |
| Never | 27.3 | 644 | |
| **Not within 50 ms of a large body** | 27.1 | 641 | 51.2 |

The groups also decide `tidewater-one-machine`. With nodes and ranks in one group it ran at 3.6 GB/s,
and slower ticks in the clients (4.4) and a fixed window (4.9 with both) helped. With a group for each
node, as `sluice bench` starts them, it ran at 6.1 and neither helped, so neither was kept.

## Scattered runs

`scattered` has 262,000 boxes of 1 KiB a step. CPU is that of a whole run of 120 or 150 steps.

| | CPU, ms a step | What then led |
|---|--:|---|
| Boxes hold four axes in place, instead of two vectors | 1,107 | Cache misses: the gateway's search, and the reader's 320-byte parts, taken in random order |
| Readers keep their plans; a part is 176 bytes | 709 | The heap that orders the parts, 15% of a reader |
| Parts are sorted once | 691 | Copying |
| `many`, for comparison | 560 to 750 | |

I expected the vectors to be most of it, since `malloc` was all over the profile. Without them the rate
went only from 19.4 to 21.6 steps a second. Each box was still touched, cold, by a gateway and several
times by a reader.

So a repeated step is no longer searched. A plan with many boxes names its puts' layouts, and the reader
sends those names with its next such get. If the step has them all, the gateway answers with placements
alone. That is sound only when the old plan had no hole, which a new put could have filled: a reader of
holes still pays for the search. Writers still check and encode every box each step. That is a
fifth of their time, and was left.

Against the start of this round, alternately and with a barrier, `scattered` went from 16.4, 16.7 and
11.2 steps a second to 24.2, 24.5 and 17.1. That is from 56% of `many` to 78%.

## The command line

400 arrays of 8 KiB took a process and a connection each, at 1 MB/s. `put` now takes many files and
`get` many outputs; [Speed by language](older-figures.md#languages) has the result.
