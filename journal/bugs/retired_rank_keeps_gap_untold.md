# retired_rank_keeps_gap_untold

**Found by** a model, testing the fixes to recovery.

**How it showed.** After an import's gap, every export exited with 6, although all running consumers had heard of it. A later salvage was
reported from that gap on.

**Cause.** `GroupKnowsOfLoss` waits for retired ranks too.

**Fix.** A group knows of a loss once its ranks that are not retired do.

**Test.** `test_retired_rank_keeps_gap_untold`.

**Cost.** None.
