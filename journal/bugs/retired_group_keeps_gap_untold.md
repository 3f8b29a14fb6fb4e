# retired_group_keeps_gap_untold

**Found by** a model, testing the fix of [retired_rank_keeps_gap_untold](retired_rank_keeps_gap_untold.md).

**How it showed.** After an import's gap, every export exited with 6, although all consumers that were not retired had heard of it.

**Cause.** `GroupKnowsOfLoss` looked only for retirements of single ranks, and only once some rank of the group had been told.

**Fix.** A group that is retired whole, or rank by rank, is not waited for. A stream that has no other group counts as one with no consumers, whose
loss is untold until it is rewound.

**Test.** `test_retired_group_keeps_gap_untold` and `test_retirement_hides_no_salvage_from_an_export`.

**Cost.** None.
