# tidewater_analysis_cannot_start_again

**Found by** a model, following the manual.

**How it showed.** After a rewind to step 0, the example's analysis died of `RewoundError` at every start. And a rank that had finished exited with 1
when all were launched again, which would end the others.

**Cause.** It never went on after that error, so the news was never confirmed. And a rank deleted its sums as it finished.

**Fix.** It goes on after a rewind unless its sums have steps that were taken back, and drops them for a rewind to the first step. The sums stay at
the end.

**Test.** `test_tidewater_analysis_fails_for_good_after_rewind` and `test_tidewater_rank_that_had_finished_fails`.

**Cost.** A small file for each rank stays beside the results.
