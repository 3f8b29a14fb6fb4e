# unread_partial_steps_fill_memory

**Found by** a model, testing the fix of [late_rank_drops_kept_step](late_rank_drops_kept_step.md), which caused it.

**How it showed.** A rank left out some steps that had no consumers, or whose consumers were retired. Those stayed incomplete, and once they
filled memory every later put got `backpressure`. Before that fix they went at the fill timeout.

**Cause.** Only a give-up discarded an unfinished step, and nobody was left to give these up.

**Fix.** The leader aborts such a step once a later one exists and a missing rank has gone on: it is putting a later step, or one is complete. Its
bytes would have been freed as it completed, so nobody loses any. Aborting whenever a later step waits for room was not used, since a rank that
is only behind would then get `aborted`.

**Test.** The scenario `a_step_that_nobody_wants_or_will_finish_goes`.

**Cost.** A rank that puts such a step after a later one, and past the fill timeout, gets `aborted`.
