# busy_link_hides_backpressure

**Open.** Nothing is lost: the put ends on time, and may be repeated. Only its error is wrong.

**Found by** the simulator, in 9 of 90 seeds of one test on a link of 1 Mbit/s, and then shown on real processes.

**How it shows.** A put waits for room while other puts fill its host's slow link. It ends as `unavailable`, saying that a healthy node does not answer, and not as `backpressure`.

**Cause, from reading the code.** A gateway says that there is no room only when the request's time is up, and counts that time from the request's arrival. The client waits 500 ms longer than
its own deadline, so it misses the answer to a request that stood longer than that in a queue. Its patience with a silent gateway also falls to 100 ms, whatever its own host has queued.
So it leaves healthy gateways, and that is the last error that it has seen.

**What a fix needs.** More patience alone would leave the first cause. A gateway should say at once that a put waits for room, as it could in its answers to pings, and a client's patience
should include its host's queue. Asking with a shorter timeout first is no way to learn it, since the leader acts on a put's deadline. Neither has been built.

**Tests.** `test_busy_link_hides_backpressure` in tests/bugs/clients is expected to fail. So is the last check of `BackpressureEndsAPutWhileItsHostsOthersMove`, which is reported as skipped when the bug shows.
