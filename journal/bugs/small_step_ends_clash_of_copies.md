# small_step_ends_clash_of_copies

**Found by** a model, testing writers.

**How it showed.** Two copies had been found out. The second completed a step of one participant, and the next step was half of each.

**Cause.** A step that covered the disputed ranks was taken as proof that one copy had won.

**Fix.** A step ends a clash only if a run with a name of its own has filled it, and no rank in use lies past it.

**Cost.** A copy with no name stays in the clash until a rewind, or a restart of the disputed ranks.

**Tests.** `test_small_step_ends_clash_of_copies`.

**Later.** Since 0.6.0, [a run is named, and not guessed](../named-writers.md), and this fix is gone with the guess that needed it. The test remains, under the new rules.
