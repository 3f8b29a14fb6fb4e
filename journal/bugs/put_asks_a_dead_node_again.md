# put_asks_a_dead_node_again

**Found by** a model, testing release 0.6.0.

**How it showed.** A put goes around the nodes of a lost rack, once they have been declared dead. A fragment waits for a node whose rack is lost, and
its process gets no core until the rack has been declared dead. It should then open no connection to that rack. It opens one to the same dead node,
after waiting 4 s for it, and then waits another 4 s. A starved process needs no signal for this: its 150 ms of patience count only 20 ms for each
time that it runs. The cause is in transfer/stripes/put.cpp. With `--survive rack` no other node fits the stripe, so `Move` leaves the fragment where
it is, and `Links::PatienceWith` gives a dead node the 4 s of a last resort. `SuspectFor` then picks that node again, since `StandingOf` says
`kSuspect` before `kDead`.

**Cause.** Not traced.

**Fix.** **Open.** The rule that its finder proposes: a node is a last resort only if a new plan cannot do without it. Nothing was tried.

**Test.** `test_put_asks_a_dead_node_again`, which is expected to fail.

**Cost.** None.
