# monitor_backlog_refuses_writers

**Found by** a model, testing groups of readers.

**How it showed.** A stopped monitor's steps filled the ledger, and a large model could not open its writers.

**Cause.** Only a declaration and a step that waited for room skipped such steps.

**Fix.** They are also skipped before a writer or a new stream is refused.

**Cost.** None.

**Tests.** `FullLedger.OfAMonitorsStepsTakesAModelsWriters`.
