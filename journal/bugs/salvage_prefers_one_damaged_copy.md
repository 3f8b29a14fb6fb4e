# salvage_prefers_one_damaged_copy

**Found by** a model, testing release 0.4.0.

**How it showed.** A salvage took one damaged copy of the ledger over two sound ones, and durable steps vanished with no report.

**Cause.** Of copies that were equally far, the coordinator took its own.

**Fix.** Each testimony carries a hash of the state that the node read from its folder, unless that state was itself copied from another node. The
coordinator fetches a state that has at least two witnesses, and more than its own.

**Test.** `test_salvage_prefers_one_damaged_copy`.

**Cost.** A node encodes and hashes its ledger once at each start. A damaged copy that is further than all others still wins, since nothing can be
compared with it.
