# aborted_step_keeps_stream_open

**Found by** a model, following earlier testers' leads.

**How it showed.** The last step named a rank that never started, and was aborted. All writers closed, and readers got `not_yet` for ever. A give-up did the same.

**Cause.** A stream closes when the participants of its newest step have, whatever became of that step.

**Fix.** Once that step is discarded unfinished, ranks that never opened are not awaited, and the discard itself may close the stream. Rank 0 must still close, and no step can be completed without it.

**Test.** The scenario `a_rank_that_only_a_discarded_step_named_is_not_awaited`.

**Cost.** None.
