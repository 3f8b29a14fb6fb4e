# declared_window_waits_for_dead_node

**Found by** a model, testing room.

**How it showed.** With one of five nodes down, a declared window of seven steps never started in an empty cluster.

**Cause.** Each of its steps was priced for the loss of a second host, though the window had been accepted with the margin for one.

**Fix.** While a host is down, a declared window or a capped stream asks for no second margin. See [the design](../needed-steps.md).

**Test.** `test_declared_window_waits_for_dead_node` in tests/bugs/room.

**Cost.** After a second loss, such steps may have to give way to each other.
