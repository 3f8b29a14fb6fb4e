# Keeping the benchmark out of its own figures

**Problem.** The benchmark's own work is charged to the system that it times.

**Choice.** Values are generated in overlapping 64-byte blocks, and the barrier wakes ranks as a tree, with a futex word for
each generation.

The ranks of `sluice bench` share their cores with the system they time, and the peers' drivers have no
barrier between steps. So whatever the benchmark spends on values and barriers is charged to Sluice. We
timed both apart from the system, on a 32-core machine with a load average of 70 to 140: rough figures.

## Values

An element is `offset + position * slope`, with the offset drawn from seed, step and array. That is one
vector addition a store, as in the peers' drivers. The first version was a plain loop over each row, left
to the compiler. It matched the peers on flat arrays, but the ocean's rows have about 57 elements, and
there it was four to five times slower. Whole 64-byte blocks, the last of a row overlapping the one before,
leave no remainder loop. Best of 40, in GB/s, generating / verifying:

| | Plain loop | Overlapping blocks | The peers' flat loop, on as many bytes |
|---|---|---|---|
| 1 MiB of int64 | 139 / 115 | 122 / 111 | 102-110 / 109-111 |
| 32 MiB of int64 | 42 / 45 | 41 / 37 | 39-42 / 40-46 |
| 250 x 51 x 57 float32, with halos | 26 / 19 | 87 / 65 | 94-99 / 92-105 |
| 1 MiB of uint8 | 20 / 18 | 20 / 15 | |

Bytes stay slow because each is the top of a 32-bit term: the low byte of a linear sequence repeats every
256 elements, which would hide a misplaced block. No workload that is compared with a peer uses them.

## The barrier

We assumed that a futex in shared memory would cost nothing. With 256 processes and no work at all it took
over 2 ms a step, which alone would have held `tiny` under 500 steps a second. Four alternating runs:

| Waking | Microseconds a barrier |
|---|---|
| The last to arrive wakes everyone | 2165, 2586, 2731, 2787 |
| It wakes 4, and each of those wakes 4, on one futex | 3038, 928, 3515, 1069 |
| The same, with a futex bitset for each generation of waiters | 2065, 1083, 1569, 1026 |
| The same, with a futex word for each generation (kept) | 1115, 1870, 693, 481 |

On one futex, a wake-up can be spent on a rank that already waits at the next barrier. A bitset prevents
that, but our guess, not profiled, is that each late wake-up then scans all the new waiters under the
kernel's lock. The barrier is still a cost that the peers do not pay in the capacity test.

## What a review of the runner found

Reading the runner for ways to pass wrongly turned up three. None had hidden a fault that we know of:
`ocean` and `late-producer` passed the stricter checks at the first try.

| Gap | Options | Chosen |
|---|---|---|
| Between steps a reader spoiled one byte of each masked patch, so after step 0 a get that filled only part of a hole passed | A fill value for each step, which would send a new declaration each step; spoiling all of it in the warm-up only, which is free but partial; spoiling all of it always | Always. `ocean --steps 30`, alternately, in GB/s: 8.35, 7.68, 8.27, 8.33 before, and 8.74, 7.84, 8.31, 8.84 after. The cost is lost in the noise |
| Any producer event excused every later incomplete step | Working out the absence from times, which fails for steps that the returning rank skips; having producers note when they pass a lifted barrier | The note |
| Hosts compared only part of their workloads | | They compare all but the name and the cluster |

One figure was wrong too. An `unprotected` spell was dated from the status's answer, which a dead leader
holds up. In the manual's example the spell began 412 ms after the kill and showed a stall of 4 ms, where
the event's was 413 ms. Dated from the asking, it shows the event's stall.

## Who led when a fault struck

In `node-faults`, the node that crashes for good once stalled producers for 391 ms, against a target of 100. The workload
names node 1, and by then two leaders have been struck, so I had the report say who led. Worst stalls of six runs, in ms:

| Run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Node 1 led | No | No | **Yes** | No | No | No |
| Its crash for good | 20 | 33 | **342** | 21 | 22 | 21 |
| The leader's crash, earlier in the run | 337 | 398 | 404 | 337 | 415 | 377 |

The median step stalled for 17 to 20 ms. So the long stall is an election, whose target is 1,000 ms, and the system is unchanged.
