# damaged_pulse_sends_node_back

**Found by** a model, testing the peers' checksums, and shown by another.

**How it showed.** One bit of a pulse's era changed on its way, past TCP's checksum. The node logged that the cluster was put back, and gave up its
ledger for the leader's. By reading, a damaged serial or index could also have kept it from serving for minutes.

**Cause.** Pulses had no checksum, since they go into no ledger.

**Fix.** They have one, from the leader to every node. It leaves out the two hints that each relay sets, which at worst cause something to be sent
again.

**Test.** `test_damaged_pulse_sends_node_back`.

**Cost.** About eight bytes in each pulse. Messages that only ask, or report on health, still have no checksum.
