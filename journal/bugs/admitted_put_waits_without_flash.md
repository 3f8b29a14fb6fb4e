# admitted_put_waits_without_flash

**Open.** Nothing is lost: the put ends on time with `backpressure`, and succeeds once enough steps are released.
This is what is left of [uneven_nodes_stall_admitted_put](uneven_nodes_stall_admitted_put.md).

**How it shows.** Four nodes have no flash. Two have 64 MiB of memory, and two have more. One stream holds 13 steps of 4 MiB. Another stream's next step, which is one put, is admitted.
But the put fails with `no room on node` at its timeout.

| The larger nodes | Puts that succeeded | Puts that were admitted, and stalled |
|---|---|---|
| 72 MiB | 16 and 20 MiB | 24 and 28 MiB |
| 80 MiB | 16 and 20 MiB | 24 to 36 MiB |
| 96 MiB | 16 to 36 MiB | None |

**Cause, from reading the code.** The ledger counts the room that narrow stripes could use. A put begins with wide ones, and its first attempt takes the room of the second. With no flash, nothing can be evicted for it.

**What a fix needs.** A put would begin with narrow stripes when only those fit, or its first attempt would be dropped before the second.

**Test.** `test_admitted_put_waits_without_flash` in tests/bugs/room is expected to fail. Its put of 34 MiB, beside 12 steps, stalled in 19 of 20 runs, and one of 32 MiB in 4 of 7.
