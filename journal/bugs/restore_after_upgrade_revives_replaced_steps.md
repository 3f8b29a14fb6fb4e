# restore_after_upgrade_revives_replaced_steps

**Found by** a model, testing the fixes to restores and imports.

**How it showed.** `--restore --skip-gaps` served steps that a writer had replaced under 0.4.0.

**Cause.** The note that a writer followed a rewind is new, and its default said no.

**Fix.** The migration says yes for every old rewind.

**Test.** `test_restore_after_upgrade_revives_replaced_steps`.

**Cost.** Such a restore may ask for `--of-attempt` without need.
