# pool_recipe_releases_before_it_saves

**Found by** a model, reading the manual.

**How it showed.** If one task of the manual's thread pool failed, the other steps were freed and their results never
shown.

**Cause.** The tasks released their steps, and kept their results only in memory.

**Fix.** Each task saves its result first.

**Test.** `test_pool_recipe_releases_before_it_saves`.

**Cost.** None.
