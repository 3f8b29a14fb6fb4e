# narrowing_drops_steps_before_its_start

**Found by** a model, following up a suspicion from reading the code.

**How it showed.** A group went from `every=2` to `every=4`. The call said that this began at step 8, yet steps 2 and 6 were freed unread.

**Cause.** The start moved past any freed step, while the new options took steps away whatever the start was.

**Fix.** Only a freed step that the new options take moves the start, and the group keeps its steps from before it.

**Cost.** None.

**Tests.** `test_narrowing_drops_steps_before_its_start`.
