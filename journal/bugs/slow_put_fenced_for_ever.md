# slow_put_fenced_for_ever

**Found by** a model, testing the store.

**How it showed.** A put took over 5 s, and one small node filled up during it. Every try was stored whole and then refused as too
slow.

**Cause.** The full node judged the put idle by its own fragments alone, and fenced it for the whole cluster.

**Fix.** A node asks after the put in the ledger 2 s before it would fence it, and any node that still receives it vouches for it.
Naming puts in every heartbeat would cost all puts something, where this costs only those in doubt. The heartbeats' list of steps
would not do: other ranks' retries would keep a dead rank's fragments for ever.

**Test.** `PoorLinksTest.ASlowPutIsNotFencedByANodeThatFillsUpDuringIt`.

**Cost.** Two commands, which change nothing in the ledger. A put that sends nothing anywhere for 5 s is still fenced when room is
short.
