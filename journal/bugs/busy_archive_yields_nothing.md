# busy_archive_yields_nothing

**Found by** CI, where [the test of a full ledger](thin_archive_fills_ledger.md) failed once on a loaded machine.

**How it showed.** A put waited 30 s for the room of steps that a thinned archive held, and failed.

**Cause.** The archive looked for such a wait only after a second without news. It took one unwanted step in each round, and a round looks at every live step, so behind 3,000 of them it fell far behind and was never idle. The same holds for good while it keeps hearing that its model is lost, or that a step is incomplete.

**Fix.** It looks once a second, whatever else it hears, and unwanted steps share rounds. The status also says that the ledger is full after any refusal, where it used to go only by whether a step like the newest would fit.

**Cost.** None.

**Test.** `test_busy_archive_yields_nothing`.
