# drain_makes_running_steps_too_large

**Found by** a model, testing room.

**How it showed.** After a drain of one node of five, a model's next step of the same size got the final `too_large`. It went on if the node was killed instead.

**Cause.** The verdict left a reserve for one more loss among the nodes that stayed, and the drain did not look at running streams.

**Fix.** A stream that is under way may count on the reserve. A drain is refused if even that would not hold its steps. See [the design](../needed-steps.md).

**Test.** `test_drain_makes_running_steps_too_large` in tests/bugs/room.

**Cost.** Such a stream then runs without a reserve, and waits if a further host is lost.
