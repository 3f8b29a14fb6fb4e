# starved_host_fetches_its_gets_twice

**Found by** a model, testing release 0.6.0.

**How it showed.** With no fault, a host receives what its readers ask for about once. No numbered promise says so, but the goals for a whole step
need it (where-the-time-goes.md). The host should receive 1.03 times those bytes, as it does with a core to itself. When its ranks share the core with
busy programs, it receives 1.3 to 1.7 times as many. `Line::Ticket::Look` in transfer/combining/line.cpp takes a carrier for silent after 80 ms of
wall time, though it only waits for the core. The first rider takes the load over and fetches it again. If that one is late too, each rider fetches
its share a third time.

**Cause.** Not traced.

**Fix.** **Open.** The rule that its finder proposes: time in which the awaited thread is runnable is not silence. Nothing was tried.

**Test.** `test_starved_host_fetches_its_gets_twice`, which is expected to fail.

**Cost.** None.
