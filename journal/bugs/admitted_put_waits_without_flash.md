# admitted_put_waits_without_flash

Nothing is lost: the put ends on time with `backpressure`, and succeeds once enough steps are released.
This is what is left of [uneven_nodes_stall_admitted_put](uneven_nodes_stall_admitted_put.md).

**How it shows.** Four nodes have no flash. Two have 64 MiB of memory, and two have more. One stream holds 13 steps of 4 MiB. Another stream's next step, which is one put, is admitted.
But the put fails with `no room on node` at its timeout.

| The larger nodes | Puts that succeeded | Puts that were admitted, and stalled |
|---|---|---|
| 72 MiB | 16 and 20 MiB | 24 and 28 MiB |
| 80 MiB | 16 and 20 MiB | 24 to 36 MiB |
| 96 MiB | 16 to 36 MiB | None |

**The first cause.** The ledger counts the room that narrow stripes could use. A put begins with wide ones, and its first attempt takes the room of the second. With no flash, nothing can be evicted for it.

Both attempts are then dropped, so the room is there again. But a client remembers for only 250 ms that a node was full, so each later round began wide too, and failed in the same way.

**The missing rule.** A retry must differ from the try that failed. Once nodes have refused a put for a second, its tries begin with narrow stripes for two seconds in every three.
With narrow stripes at every other try, puts of 28 and 32 MiB went from 1 success in 8 to 8, in 0.6 to 6.2 s. I lengthened the narrow spell so that the nodes have time to drop the wide try.

| Option | Why not |
|---|---|
| Stay narrow after the first refusal | A step that was admitted without its margin fits only in wide stripes. And most refusals pass in a moment, after which narrow stripes only waste memory |
| The grant says which width fits | It would save that second. But it costs a sum over all nodes at each put, and the ledger does not see what other ranks have in flight |

**The second cause.** I took the bug for fixed after one passing run, but the put of 34 MiB still stalled in 16 of 23. Its nodes have 24.3, 24.3, 9.5 and 9.5 MiB free, and narrow stripes would need 68.
A step that readers need is admitted without its margin, and that rule compares its need in wide stripes, 51 MiB, with the room that narrow ones could use. Wide stripes that are dealt evenly can use only 38.

**Fix.** A step without its margin must fit the room for wide stripes. This one now waits for admission, and `status` says so.

**Cost.** A step of many puts, which could have mixed both widths, waits too. To store this put, a client would have to deal by the nodes' free memory, which it does not know.

**Tests.** In tests/bugs/room, `test_a_put_that_fits_only_in_narrow_stripes_is_stored` has the first cause, and `test_admitted_put_waits_without_flash` the second.
