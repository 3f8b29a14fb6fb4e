# ensemble_recipe_releases_held_variable

**Found by** a model, testing the fix of [ensemble_recipe_releases_held_step](ensemble_recipe_releases_held_step.md).

**How it showed.** A caller gathered several cycles as `open_member(reader, n)["sst"]`, or as lazy datasets. Each call released the step before,
unread.

**Cause.** The recipe kept a weak reference to the `Step`, which a `Variable` does not keep alive.

**Fix.** It never releases a step that it has given. No reference can show that a caller is done, since another process may have a pickled copy.

**Test.** `test_ensemble_recipe_releases_held_variable`.

**Cost.** The caller must release every step that it was given. The recipe keeps a tuple for each.
