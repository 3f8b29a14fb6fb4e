# early_put_recipe_drops_failed_step

**Found by** a model, using the manual as a new user would.

**How it showed.** After an outage of over a minute, the model exited with 0, and its reader got steps 0 and 2 and a
clean end.

**Cause.** The recipe never looked at the outcome of `wait`, and starting the request again dropped the failed put.

**Fix.** The recipe calls `retry`, and checks every call. Making `close` fail would forbid dropping a step knowingly.

**Test.** `test_early_put_recipe_drops_failed_step` compiles the manual's text.

**Cost.** None.
