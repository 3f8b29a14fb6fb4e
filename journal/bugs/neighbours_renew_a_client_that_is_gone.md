# neighbours_renew_a_client_that_is_gone

**Found by** a model, testing [the renewals by neighbours](../starved-hosts.md#leases) before any release had them.

**How it showed.** On a host with other clients, a writer was not reported lost while its process computed on after an `exec`, or after a close whose goodbye was lost.

**Cause.** Its neighbours found the thread runnable that had last run its loop. That was the program's own, which outlives the client.

**Fix.** Nobody is spoken for once its keeper is gone. The keeper is woken to name itself as soon as the client has joined its host.

**Test.** `test_neighbours_renew_a_client_that_is_gone`.

**Cost.** One more look in `/proc` for a client that is late.
