# mtu_black_hole_stalls_gets

**Found by** a model, checking recorded calls against the promises under faults of the links.

**How it showed.** One host passed small packets and dropped large ones, as a wrong MTU does. Gets took 0.17, 0.35, 0.7 and then 4 s each, though parity could
serve them at once, and `status` showed all nodes well.

**Cause.** The nodes' pings were tiny, so the node was never shunned, and a client's own tiny probe cleared its suspicion after every get.

**Fix.** Every 250 ms a watcher pads its ping to one subject, in turn, to 9 KiB each way, and goes on padding it until one is answered. The node is then silent
like any other: it is shunned, declared dead, and kept out until large packets pass. Padding every ping would cost megabytes a second. Padding only the clients'
probes would mend gets, and leave `protected` false.

**Test.** `test_mtu_black_hole_stalls_gets`, and `test_a_leader_that_drops_large_packets_is_repaired_around` for each direction.

**Cost.** A new request, and 72 KiB/s from each node. A link that passes frames of 9 KiB and drops larger ones is still not found.
