# running_ahead_evicts_mesh_directory

**Found by** a model, testing at scale.

**How it showed.** With the model two steps ahead and 4,096 readers' pins in the ledger, a get of 100 cells fetched 3.5
MiB in place of 4 KiB. Together with [the gets that each held all lists](simultaneous_gets_each_hold_all_lists.md), the
first read of a mesh of 20,480 producers stalled for three minutes.

**Cause.** A directory had only what the ledger's records left of their budget, and nothing borrowed for it, though 95%
of memory was free.

**Fix.** A node lends its directories what the ledger does not leave them, up to a sixteenth of its arena, and reports
that as used, so later steps do not take it. A loan in the ledger was rejected: it would have to guess a directory's
size from its tables, or come a round trip after the part was refused, and every node would pay for the fullest band.

**Test.** `test_running_ahead_evicts_mesh_directory`.

**Cost.** That memory is missing from backlogs until two minutes after the directory's last use, or until a step waits
and no step with lists is left.
