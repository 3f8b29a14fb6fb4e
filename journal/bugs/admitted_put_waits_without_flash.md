# admitted_put_waits_without_flash

**Fixed.** Nothing was lost: the put ended on time with `backpressure`, and succeeded once enough steps were released.
This was what was left of [uneven_nodes_stall_admitted_put](uneven_nodes_stall_admitted_put.md).

**How it shows.** Four nodes have no flash. Two have 64 MiB of memory, and two have more. One stream holds 13 steps of 4 MiB. Another stream's next step, which is one put, is admitted.
But the put fails with `no room on node` at its timeout.

| The larger nodes | Puts that succeeded | Puts that were admitted, and stalled |
|---|---|---|
| 72 MiB | 16 and 20 MiB | 24 and 28 MiB |
| 80 MiB | 16 and 20 MiB | 24 to 36 MiB |
| 96 MiB | 16 to 36 MiB | None |

**Cause, from reading the code.** The ledger counts the room that narrow stripes could use. A put begins with wide ones, and its first attempt takes the room of the second. With no flash, nothing can be evicted for it.

Both attempts are then dropped, so the room is there again. But a client remembers for only 250 ms that a node was full, so each later round began wide too, and failed in the same way.

**The missing rule.** A retry must differ from the try that failed. Once nodes have refused a put for a second, every other try begins with narrow stripes. That put takes a second or two longer, and no other changes.

| Option | Why not |
|---|---|
| Stay narrow after the first refusal | A step that was admitted without its margin fits only in wide stripes. And most refusals pass in a moment, after which narrow stripes only waste memory |
| The grant says which width fits | It would save that second. But it costs a sum over all nodes at each put, and the ledger does not see what other ranks have in flight |

**Test.** `test_admitted_put_waits_without_flash` in tests/bugs/room. Before, its put of 34 MiB, beside 12 steps, stalled in 19 of 20 runs, and one of 32 MiB in 4 of 7.
