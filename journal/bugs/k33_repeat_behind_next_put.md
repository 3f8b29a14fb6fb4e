# k33_repeat_behind_next_put

**Found by** the simulator, which was then taught to avoid it, and again by a model testing known hangs.

**How it showed.** A non-blocking put was refused while the writer's next one waited for that step to be freed. Each repeat failed with `unavailable`, until the next put's own timeout.

**Cause.** A writer ran its calls strictly in order.

**Fix.** A put that has waited 100 ms for room lets the puts of earlier steps pass. Calls about one step keep their order.

**Test.** `OneRank.RepeatsARefusedPutWhileItsNextOneWaits`. The simulator's ranks now repeat a step's puts while the next step's are pending, with no cap on those and no excuse for being late.

**Cost.** A writer's calls no longer take effect in strict order. No fix could keep that: with a queue limit of 1, the later step cannot go in until the earlier one is freed, so either the repeat passes or
one of the two must fail.
