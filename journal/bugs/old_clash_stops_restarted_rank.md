# old_clash_stops_restarted_rank

**Found by** a model, testing the fixes of mixed runs.

**How it showed.** A job had once overlapped with the one before it. Many steps later, a rank that was restarted alone got `conflict`. No release had this.

**Cause.** The first fix of [small_step_ends_clash_of_copies](small_step_ends_clash_of_copies.md) let no step end a clash.

**Fix.** A named run ends it by completing a step of all the ranks in use.

**Cost.** None.

**Tests.** `test_old_clash_stops_restarted_rank`.

**Later.** Since 0.6.0, [a run is named, and not guessed](../named-writers.md), and this fix is gone with the guess that needed it. The test remains, under the new rules.
