# power_cut_after_election_passes_for_restore

**Fixed.** **Found by** a model, by reading. Shown only for the ledger's rule, and not on running nodes.

**How it showed.** A new leader logs an empty entry, and then its reign. If the disks were known to have only the first, a node's note named the new reign all the same. After a power cut, a ledger
that ended between the two lacked that reign, and passed for one that was put back.

**Fix.** A reign records its first entry. Until the disks have that, the note names the end of the reign before, after which nothing was decided.

The first reign after a salvage was at first left out, since it has none before it in its era. It now names the last reign before the salvage, as it did anyway until the disks had that one's end.
For that moment the note does not show the salvage. A node that waits to note its new disk goes on until the disks have that entry, which is in the new reign.

**Tests.** `Lineage.APowerCutAfterAnElectionIsNoRestore` and `Lineage.APowerCutAfterASalvageIsNoRestore`.
