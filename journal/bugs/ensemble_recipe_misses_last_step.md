# ensemble_recipe_misses_last_step

**Found by** a model, testing the clients.

**How it showed.** If a cycle was opened again, the manual's reader stayed one step ahead, and missed the last.

**Cause.** `next` gives no step twice.

**Fix.** The recipe uses a loop, which begins with the steps that are not released.

**Test.** `test_ensemble_recipe_misses_last_step`.

**Cost.** None.
