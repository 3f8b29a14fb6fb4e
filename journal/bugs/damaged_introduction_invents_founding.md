# damaged_introduction_invents_founding

**Found by** a model, flipping bits between nodes to test the fix of [damaged_entry_stops_node](damaged_entry_stops_node.md).

**How it showed.** One bit of a restarted node's first message changed on its way. A cluster that had lost nothing said that it may lack streams, and
the readers of a stream that began above step 0 got `data_lost`.

**Cause.** `Introduce` had no checksum, though the founding that it names goes into the ledger if it is another than the receiver's.

**Fix.** It has one, and a damaged one closes the connection. `LinkAnswer` names a founding too, and has one as well.

**Test.** `test_damaged_introduction_invents_founding`.

**Cost.** Eight bytes in each. Pulses and heartbeats still have only TCP's checksum.
