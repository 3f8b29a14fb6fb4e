# damaged_entry_stops_node

**Found by** the model that wrote [the migration](../migration.md), by argument, and shown by another.

**How it showed.** One byte of a log entry changed on its way to a node, past TCP's checksum. The node aborted, whether it voted or not. Damage that
still decodes would instead have changed its ledger until the next comparison.

**Cause.** Only batches on their way to the leader had a checksum.

**Fix.** Raft's messages, the feed's entries and all snapshots have one too. A node drops a message that does not match, and gets it again like any
lost one.

**Test.** `test_damaged_entry_stops_node`, for a voter and for another node.

**Cost.** Eight bytes in each such message, and one XXH3 of it at each end. The time was not measured.
