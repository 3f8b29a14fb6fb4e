# unforeseen_open_steps_wait

**How it showed.** With no flash, a backlog took the room that a reader's first use of many open steps then needed, and the put waited for good.

**Cause.** Nothing could declare that need, and a backlog cannot be dropped. [Room for what nobody has declared](../undeclared-needs.md) shows that no guess serves every program.

**Fix.** A declaration states its `open_steps`. A program that does not, and runs out, gets `backpressure` after 5 s, which says what to declare. See [windows](../windows.md).

**Tests.** `test_declared_open_steps_have_their_room` and `test_unforeseen_open_steps_wait`.
