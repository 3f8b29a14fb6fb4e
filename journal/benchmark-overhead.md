# Keeping the benchmark out of its own figures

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
