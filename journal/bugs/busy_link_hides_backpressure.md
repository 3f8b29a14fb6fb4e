# busy_link_hides_backpressure

**Fixed.** Nothing was lost: the put ended on time, and could be repeated. Only its error was wrong.

**Found by** the simulator, in 9 of 90 seeds of one test on a link of 1 Mbit/s, and then shown on real processes.

**How it shows.** A put waits for room while other puts fill its host's slow link. It ends as `unavailable`, saying that a healthy node does not answer, and not as `backpressure`.

**Cause, from reading the code.** A gateway says that there is no room only when the request's time is up, and counts that time from the request's arrival. The client waits 500 ms longer than
its own deadline, so it misses the answer to a request that stood longer than that in a queue. Its patience with a silent gateway also falls to 100 ms, whatever its own host has queued.
So it leaves healthy gateways, and that is the last error that it has seen.

**The missing rule.** A reason for waiting is told when the wait begins, not when it ends.

**The fix.**

- The gateway sends the reason at once, in a `Pong` that nobody asked for. A new kind of message would have shut out older clients, which skip a new field.
  Telling every put cost `tiny` a tenth of its rate, so one with over 10 s left is told only after 100 ms.
- The call keeps that reason until it gets room. If its time runs out, that is its error, unless it has reached no gateway for 8 s, which is longer than any change of gateway takes.
- A client waits for a silent gateway three times as long as the longest silence that ended well in the last 10 s. That measures the host's queue whichever process fills it.
- A queue that has only just formed has no such history. So a client leaves a gateway that has served it only once another node has answered a later request, or after 1 s.
  It already asked such a witness who is shunned, so a dead gateway is left about as soon as before. If the witness is silent too, leaving takes up to 0.9 s longer.

**Rejected.** More patience alone leaves the first cause. Asking with a shorter timeout first is no way to learn the reason, since the leader acts on a put's deadline.
Waiting past the deadline until the queue has drained would break the promise that a caller's timeout bounds the call.

**What remains.** If a put's whole timeout is shorter than one round trip through the queue, no reason can arrive, and it ends as `unavailable`. See also [short_put_misses_backpressure](short_put_misses_backpressure.md).

**Tests.** `BackpressureEndsAPutWhileItsHostsOthersMove` now passes in 90 of 90 seeds. `test_busy_link_hides_backpressure` in tests/bugs/clients first still failed in 4 runs of 6.
It caps loopback, which the nodes share, so the other put's bytes could stop the ledger before it had seen the step. Nobody then knew that there was no room, and `unavailable` was true.
The test now waits for the ledger to have the step before it fills the link. Its timeout is 3 s, so that a busy machine's ledger has time for that.

That explained only part of the failures. With only the client's link capped, and the test's first order and timeout of 1 s, 15 of 20 puts still ended as `unavailable`, though the queue held only half a second.
The client hung up after 100 ms, on the connection that would have brought the reason, and a new one needs three round trips. With the witness, 1 of 60 did.
`BackpressureEndsAShortPutWhoseLinkHasJustFilled` has that order, and fails without the witness.
