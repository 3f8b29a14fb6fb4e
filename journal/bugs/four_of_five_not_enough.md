# four_of_five_not_enough

Also `dead_voters_keep_cluster_unprotected`.

**Found by** a model, testing the ledger, and another, following leads.

**How it showed.** One of five nodes was destroyed and repaired around. A later crash and reboot of two others stopped every call
until it returned. And after the loss of a host with two of five voters, the cluster never became protected.

**Cause.** A dead voter kept its seat unless another node could take it, so it was waited for and counted against every majority.

**Fix.** The seats follow the living domains. The dead keep theirs only where the living would leave a majority to as few domains
as may be lost: with under three domains, or under four voters where two losses are covered. Not waiting for a silent voter in a
refounding would have lost entries to an older disk.

**Test.** `Absence` in the tests of consensus, and `test_dead_voters_keep_cluster_unprotected`.

**Cost.** A node that returns has no vote until the disks list it again, a moment later. If two of five are dead, the other three
are all the voters, so the two cannot stand in by returning after two of those have stopped. A voter that is down but not yet
declared dead is still waited for, if another has come back empty.
