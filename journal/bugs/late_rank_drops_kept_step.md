# late_rank_drops_kept_step

Also `kept_step_dropped_when_late`.

**Found by** a model, testing the ledger's rules.

**How it showed.** A published step with no consumers vanished at its fill timeout, with an acknowledged put. The late rank got `aborted`.

**Cause.** An expired step was discarded once every group had released it, which is true at once of no groups, and of retired ones.

**Fix.** An unfinished step is discarded only if a group gave it up, or its attempt is over. A rewind now expires the older unfinished steps
after the attempt has risen, so it still discards those that nobody wants.

**Test.** The scenario `lateness_alone_deletes_nothing`.

**Cost.** Such a step whose producer is dead keeps its room until it is aborted or rewound. The first version also kept the steps that a live rank
had [passed over](unread_partial_steps_fill_memory.md).
