# half_killed_monitor_stops_model

**Fixed.** **Found by** a model, testing the fix of [dead_monitor_stops_model](dead_monitor_stops_model.md). 0.6.0 has it too.

**How it showed.** A group of several ranks with `max_lag` died with a step open, where memory held only that one. The model got `backpressure`
until the group returned or unsubscribed.

**Cause.** The ledger could not tell whether all of the ranks had had the step, so a skip might have had them see different steps.

**Fix.** The subscription notes which ranks have had each step. The note begins anew when a rank comes a second time, or comes while no other has
the step open, so an earlier job's ranks never count for the next. The group has deserted the step if all have had it, none has it open, and none
has released it. After the skip, a late release fails with `already_freed`. So either all ranks finish a step or none does.

| Also considered | Verdict |
|---|---|
| Count releases and unpins | Built earlier, and undone: an old job's unpin counted for a restarted rank |
| Skip when some rank never had the step, and refuse the others' releases | A live rank that has read and unpinned would enter a collective with the wrong step before it came to its release |
| Skip when some have released it and the rest died with it | A rank that restarts alone would never finish what the others have |

In the last two cases the step is still held. The window has a place for it, so the model waits only if memory holds just one step.

**Test.** `test_half_killed_monitor_stops_model.py`, and `SeveralRanksDesertAStepThatAllHadTogetherAndNoneFinished`.

**Cost.** A bit for each rank and begun step. Ranks that all unpin a step may find it skipped, as a single reader may.
