# unforeseen_open_steps_wait

**Open.** With no flash, a backlog can take the room that a reader's first use of many open steps then needs. Nothing declares that need, and a backlog cannot be dropped.
[Room for what nobody has declared](../undeclared-needs.md) has the rules that were tried.

**Test.** `test_unforeseen_open_steps_wait`, which is expected to fail.
