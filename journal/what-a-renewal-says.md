# What a renewal says

**Problem.** A renewal said that its client was alive, and which of its writers were putting. The leader took the rest from silence. It kept any pin of a live client, even one that the client had never heard of, so
[a step stayed with a worker that lacked it](bugs/abandoned_next_keeps_step_from_workers.md). And it ended an excuse when no renewal repeated it, so [a cut-off gateway](bugs/cut_off_gateway_blames_waiting_rank.md) made a
waiting rank late. The options below were weighed by reading, and only those in bold were built.

## Pins

| Option | Verdict |
|---|---|
| Remember more withdrawn opens | Polling workers outrun any bound, and a reboot forgets an unpin |
| Keep a pin's first index when a gateway tries again | A stale pin is dropped without an error, so the gateway would loop |
| End every worker's pin at a salvage | Each busy worker's step is delivered twice, and late requests remain |
| **Renewals list the pins, and the leader ends any other** | One rule for every way in which a pin comes late |

The first version believed one list that came a lease's length after the pin. But [a paused node delivers old lists](bugs/paused_node_ends_pins_of_large_batch.md), as it does old renewals. Only an unbroken run of lists counts now.

## Excuses

| Option | Verdict |
|---|---|
| Give an excuse the grace that a lease has | A second copy of the rules for silent nodes |
| Judge every rank only up to its last renewal | Each dead rank's report waits for its lease, even with no excuse |
| **An excuse stands until the client is heard without it, or its lease lapses** | Only a rank that dies with an excuse is reported later |

A spare thread renews while the client's loop is held, and cannot know who is putting. Its renewals first stopped the clock for as long as they came, which [hid a rank that had hung](bugs/hung_signal_handler_hides_late_rank.md). They count for 10 s now.

Whom a waiting put excuses depends on whether its program waits too. [If it does not](bugs/unawaited_put_hides_hung_rank.md), no other rank can be waiting for it.
