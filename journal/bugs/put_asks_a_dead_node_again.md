# put_asks_a_dead_node_again

**Found by** a model, tracing a stall of 20 s after a rack's loss.

**How it showed.** A starved rank's put ended 15 to 50 s after the fault.

**Cause.** No other node fitted the stripe, so the fragment stayed where it was. A dead node has the 4 s of a last resort, and was then asked once more as a suspect.

**Fix.** A node is a last resort only if a new try cannot do without it, and a dead one never is. The put [begins anew at the news](../starved-hosts.md#a-put-that-waits-for-a-dead-node).

**Tests.** `test_put_asks_a_dead_node_again`, and the three cases of `SilentNode` that put.

**Cost.** Where stripes need every node or rack, one that is reported silent and returns at once makes the puts that wait for it send their bytes again.
