# One rank's tiny puts took its step's room

**Found by:** a model, testing the fixes to promised room. The last release did not have it.

**How it showed:** Of 256 ranks, rank 0 made 2,000 puts of 8 bytes and sealed first. Step 1 then waited for 128 MiB, with 10 of 82 in use, until step 0
was released. Each step really stored 9 MiB.

**Cause:** The forecast multiplied one rank's overrun by all the absent ranks. The step lost its reservation to its own forecast, which only further puts
could have corrected.

**Fix:** At most eight times the overrun so far is foreseen. The cap acts only while under a ninth of the ranks have sealed, and so few can fill little
of later steps. And a backlog's step whose forecast does not fit may still fill the reservation that it has. Nothing is admitted meanwhile, so it
gives way to another stream's oldest step. It then resumes with as much as the finished step before it took.

Capping the stored promise by the step before was rejected: a first step has none, and its forecast held up other streams just the same.

**Test:** `Promise.OneRanksTinyPutsDoNotMakeItsStepFillMemory`, `Promise.AStepsOwnForecastDoesNotTakeItsReservation`,
`Promise.NorDoesItKeepOutAnotherStreamsFirstStep`, and `test_one_ranks_puts_suspend_step` in `tests/bugs/room/test_precautions.py`.

**Cost:** By arithmetic, not measured: if all ranks make tiny puts, a few that run far ahead can fill up to a ninth of memory before the forecast is
right. That matters only to a step that needs nearly all of it.
