# worker_awaits_itself_after_loss

**Fixed.** **Found by** a model, testing the nodes and their recovery.

**How it showed.** After a reboot that lost a step, a lone worker with a kept step open got `not_yet` for good in place of the stream's end, since
"another worker" had yet to release that step.

**Cause.** A loss makes a reader doubt the numbers of its open steps, so it no longer lists them, and the ledger knew a worker's own steps only by that list.

**Fix.** The worker names the pins of such steps, which no other step can have. A wait for any of many workers also counts them as held, or two programs
could stand by for each other.

**Test.** `test_worker_awaits_itself_after_loss`.

**Cost.** None.
