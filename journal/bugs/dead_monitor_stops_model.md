# dead_monitor_stops_model

**Found by** a model, following leads from a review.

**How it showed.** A reader with `max_lag` was killed with the only step that memory held, or six workers with one each.
The model then got `backpressure` for good, though nothing was open.

**Cause.** A step that any rank had once opened was never skipped.

**Fix.** When a put needs room and no unopened step is left to skip, a deserted one is. That is a step which a group of one
rank, or of workers, has begun and no longer has pinned.

The first idea was "any step with no pin". But a script has no pin between `sluice get` and `sluice release`, so a
running script would lose its step. And if one rank has finished with a step that another has yet to open, a skip would
have them work on different steps, which is worse than a wait.

The second idea let a group of several ranks desert a step if all or none of them had finished with it. A model showed
two ways in which ranks then saw different steps: an earlier job's unpin counted for a restarted rank, and a rank that was
only paused counted as one that had not read. It needs [a record](half_killed_monitor_stops_model.md) of which ranks
have had the step since the group last came back to it. The tests are test_restarted_ranks_see_different_steps.py and
test_paused_rank_sees_skipped_step.py.

**Test.** tests/bugs/limits/test_dead_monitor_stops_model.py, and `ADesertedStepGivesWayUnlessRanksWouldSeeDifferentSteps`.

**Cost.** A reader with `max_lag` that is paused for over 3 s, or has unpinned its step, may find it skipped. Two cases
still hold a step until the group returns or unsubscribes: a script that ended between its get and its release, and a job
that died when only some of its ranks had opened or released the step. The window has a step for that, so the model waits only if memory
holds just one.
