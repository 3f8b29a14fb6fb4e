# skipped_newest_step_is_never_freed

**Found by** a model, testing groups of readers.

**How it showed.** Hundreds of steps with `keep_newest` that nobody held filled the ledger.

**Cause.** A declaration freed the kept step before it looked for room, and that search could skip the newest step, which was then kept for ever.

**Fix.** It frees the kept step afterwards too.

**Cost.** None.

**Tests.** `FullLedger.OfAMonitorsStepsKeepsOnlyTheNewestOfAnotherStream`.
