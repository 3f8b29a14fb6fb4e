# recover_understates_loss

**Found by** a model, testing the nodes and their recovery.

**How it showed.** `sluice recover` named no lost step if a survivor that had restarted answered it, and three otherwise.

**Cause.** That node showed its copy on disk, while the salvage took the most advanced state.

**Fix.** A restarted voter with no leader applies what [its log shows](../what-a-log-shows.md) committed. Of the three nodes that a status without a
quorum asks, it takes the furthest. If all three have restarted and had no vote, their lists can still be short.

**Test.** `test_recover_understates_loss`.

**Cost.** None.
