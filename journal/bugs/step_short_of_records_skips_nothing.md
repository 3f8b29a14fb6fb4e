# step_short_of_records_skips_nothing

**Found by** a model, running [the search for needless waits](../searching-for-needless-waits.md).

**How it showed.** With a node down, a finely cut step waited for the ledger behind a step that only a monitor held.

**Cause.** The refused put did not make admission run, which is what skips such a step. It ran only at the next change
of some other kind.

**Fix.** The first refusal makes it run.

**Test.** Seed 3458 in `RoomSearchOfRareSeeds`.

**Cost.** None.
