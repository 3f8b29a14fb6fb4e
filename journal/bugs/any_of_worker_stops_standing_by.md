# any_of_worker_stops_standing_by

**Found by** a model, testing groups of readers.

**How it showed.** A worker in `any_of` that had once dropped a step ended while others still worked.

**Cause.** It counted as having every step that it had opened and not released.

**Fix.** It has a step only until it unpins or frees the handle.

**Cost.** None.

**Tests.** `test_any_of_worker_stops_standing_by`.
