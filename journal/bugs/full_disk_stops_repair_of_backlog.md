# full_disk_stops_repair_of_backlog

**Found by** a model, which filled one of four nodes' disks behind a deep backlog, and then wiped another node.

**How it showed.** Repair stopped after a few steps, with four fifths of memory free, and the cluster stayed unprotected. `sluice export` did not finish either.

**Cause.** A repaired catalog needs a new edition before it can leave, and too few disks could take one. It kept its turn, so no other could come back.

**Fix.** When the leader asks for a cut that too few disks could hold, the ledger borrows that catalog's room from the arenas, and ends its turn. It leaves the memory that is kept for each stream's next step.

**Test.** `test_full_disk_stops_repair_of_backlog`.

**Cost.** The loan takes memory that new steps or rebuilt fragments could use. Where nothing can be borrowed, [another rule](catalogs_with_nowhere_to_go.md) applies.
