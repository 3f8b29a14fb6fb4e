# crowded_out_copy_moved_again

**Found by** a model, testing the fix of [crowded_out_copy_called_lost](crowded_out_copy_called_lost.md).

**How it showed.** With every disk full, a node returned with the only copies on flash of some fragments, which it could not take back yet. A third node was off for
a while, and those fragments moved again. After a reboot of all, 2 to 8 of 280 steps gave `data_lost`, with one disk lost.

**Cause.** A node could take back only from a holder that had been unsynced since before its return. So it said that it had no more, and the step was written off.

**Fix.** A node that the ledger lists as having copies left may take them back, whenever it returned. The same mistake was in the node, which tried once for each
version of the map: a try that was refused because a neighbour had just taken back its own was the last. It now tries again once the step cannot do without the copy.
That second case was found by reading, and has no test of its own.

**Test.** `LeftCopies.ItTakesItBackThoughTheFragmentHasMovedAgainSinceItReturned`, and `test_crowded_out_copy_moved_again`.

**Cost.** None known.
