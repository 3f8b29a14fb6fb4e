# released_lost_step_stays_unprotected

**Found by** a model, testing the core.

**How it showed.** A lost step with `keep_newest` kept the cluster unprotected for good, though every consumer had released it.

**Cause.** Every lost step counted, even one that stayed only for observers.

**Fix.** Such a step no longer counts, as for `down` and `remove`. It is still listed as lost.

**Test.** `test_released_lost_step_stays_unprotected`.

**Cost.** None.
