# ensemble_recipe_deadlocks_after_rewind

**Found by** a model, using the manual as a new user would.

**How it showed.** A member rewound by ten steps, and the whole ensemble stalled.

**Cause.** The page left out that the reader must release the steps that come again.

**Fix.** The page has a function that does so, and the test runs its text.

**Test.** `test_ensemble_recipe_deadlocks_after_rewind`.

**Cost.** None.
