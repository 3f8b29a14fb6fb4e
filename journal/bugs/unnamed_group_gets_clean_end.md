# unnamed_group_gets_clean_end

Also `reader_of_published_step_ends_cleanly`.

**Found by** a model, testing the ledger's rules.

**How it showed.** A consumer of a closed stream that only publishes for observers got `end_of_stream`, with nothing read.

**Cause.** A stream with no groups was taken to have had no steps.

**Fix.** It gets `invalid_argument`, as does a rank beyond every size of its group.

**Test.** The scenario `consumers_may_change_along_a_stream`.

**Cost.** None.
