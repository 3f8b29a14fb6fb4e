# An import drops a step that a subscriber had begun

This bug is open. Its test is in `tests/bugs/streams/test_subscribers_steps.py`.

A group opens step 1 and changes to `every=2`. It still holds the step, and an export saves it. The import reports the step as imported and frees it, since `FixGroups` deals it by the present terms alone.

An untried fix: give an imported step each subscriber that its exported releases name, if that group is still subscribed.
