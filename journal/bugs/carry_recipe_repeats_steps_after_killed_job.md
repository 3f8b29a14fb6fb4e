# carry_recipe_repeats_steps_after_killed_job

**Found by** a model, testing the clients.

**How it showed.** After a job that died before its export, the next one imported the older folder again, with no error.

**Cause.** Nothing marked a folder as used.

**Fix.** Each job makes an empty folder as it imports, which fails the next import unless an export follows.

**Test.** `test_carry_recipe_repeats_steps_after_killed_job`.

**Cost.** None.
