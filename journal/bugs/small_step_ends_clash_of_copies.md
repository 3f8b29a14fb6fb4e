# small_step_ends_clash_of_copies

**Found by** a model, testing writers.

**How it showed.** Two copies had been found out. The second completed a step of one participant, and the next step was half of each.

**Cause.** A step that covered the disputed ranks was taken as proof that one copy had won.

**Fix.** Only a rewind, or a restart of the disputed ranks, ends a clash.

**Cost.** A copy that goes on alone, under its own name, stays in the clash. Its steps take no rank that is restarted without that name.

**Tests.** `test_small_step_ends_clash_of_copies`.
