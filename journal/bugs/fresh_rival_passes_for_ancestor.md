# fresh_rival_passes_for_ancestor

**Found by** a model, testing the fix of [true_folders_undo_what_ended_meanwhile](true_folders_undo_what_ended_meanwhile.md).

**How it showed.** The side with the wrong folders was stopped within a second of a further salvage. With the true folders, a step that it had rewound long before was served, in 4 of 4 runs.

**Cause.** Whether a copy is of another history was judged by its landmark, as for a client. A salvage on the other side, at the same indices, then seemed to have cut it short.

**Fix.** A copy is also a rival if it has a reign after a salvage of its own, counted from the last reign that both have.

**Test.** `RivalsTest.ItStaysEndedIfThatSideStopsRightAfterAnotherSalvage`.

**Cost.** None.

**Since then.** A salvage [waits for missing disks](../missing-disks.md), and withholds no step. `MissingDisksTest`, `AcceptedLossTest` and `OtherHistoryTest` have taken the place of `WithheldTest` and `RivalsTest`.
