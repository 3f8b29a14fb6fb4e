# power_cut_after_election_passes_for_restore

**Fixed.** **Found by** a model, by reading. Shown only for the ledger's rule, and not on running nodes.

**How it showed.** A new leader logs an empty entry, and then its reign. If the disks were known to have only the first, a node's note named the new reign all the same. After a power cut, a ledger
that ended between the two lacked that reign, and passed for one that was put back.

**Fix.** A reign records its first entry. Until the disks have that, the note names the end of the reign before, after which nothing was decided.

**Left.** The first reign after a salvage has none before it in its era, and is named as before. The note beside the spill files already waits for that reign. The note of a node whose disk is new does not,
so a second power cut in that second may make its folder pass for another history's. That would make a salvage wait. It was not shown.

**Test.** `Lineage.APowerCutAfterAnElectionIsNoRestore`.
