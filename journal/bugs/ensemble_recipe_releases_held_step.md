# ensemble_recipe_releases_held_step

**Found by** a model, testing the manual's recipes.

**How it showed.** A reader opened four cycles of a member with the manual's `open_member`, to use them together. The first three were freed unread.

**Cause.** A new loop begins with the steps that are neither released nor kept. The recipe took those for steps that a member had put again.

**Fix.** It notes the steps that it has given, by attempt, and releases none of them. Calling `keep` on them would be shorter. But a
reader that repeats a cycle would then wait for the next step, which a member may put only after that cycle's analysis.

**Test.** `test_ensemble_recipe_releases_held_step`.

**Cost.** One more open and unpin for each earlier step that the caller has not released.
