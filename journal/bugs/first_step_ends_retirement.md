# first_step_ends_retirement

**Found by** the simulator, in seed 64302645 with `--racks --lost-voters`.

**How it showed.** After a salvage and a rewind, one rank of three was retired before the model's first step. Every later step then waited for that rank. Nothing was lost.

**Cause.** A change of a group's size ends the retirement of its single ranks. The salvage had lost the group's record. A rank that took its news made a new one,
with just enough ranks to hold itself. The first declaration then looked like a change of size.

**Fix.** Such a record has no size, and counts as none for this rule.

**Cost.** None.

**Test.** `GoneTest.ARetirementOutlastsTheFirstStepThatNamesItsGroup`.
