# short_put_misses_backpressure

**Fixed.** Nothing was lost: the put ended on time, and could be repeated. Only its error was wrong.

**How it shows.** A put with a timeout of 1 s finds no room, just after another has queued half a second of bytes on its host's link. In 1 run of 60 it ended as `unavailable`, and not as `backpressure`.
This is what is left of [busy_link_hides_backpressure](busy_link_hides_backpressure.md).

**Cause.** The client left its gateway before the reason came. Why it did is not known. The machine had a load average of over 100, so the gateway may really have answered later than the witness.

**The missing rule.** Leaving a gateway is a guess that it is dead, so it must not throw away an answer that is on its way. A client that leaves with puts waiting now keeps that connection, until another is answered, or for 4 s.
A first version dropped it when the next connection failed too, which behind a queue takes only 200 ms.
It takes from it only the reasons why puts are held, and cancels its other requests. The puts are repeated at the new gateway as soon as before.
That alone still failed the test: a put whose connection ended after its deadline gave up at once, and lost its grace. It now waits that out while the old connection may speak.

Letting the old connection answer the requests themselves was not built. Two gateways would then serve one call, and each kind of call would need a rule for the loser.

**What remains true.** If no gateway's reason arrives within the timeout and its half second of grace, the error is `unavailable`, which is then all that the client knows.

**Tests.** `BackpressureEndsAShortPutThatHasLeftItsGateway` in the simulator failed in both its seeds before. The test on real processes holds only while the nodes answer within a second, which a busy machine does not promise.
So `test_short_put_misses_backpressure` runs alone.
