# adios2_close_publishes_half_step

**Found by** a model, testing the clients and connectors.

**How it showed.** A writer's error handler closed its engine after one of two blocks. Readers got zeros for the other
block, and then a clean end.

**Cause.** `Close` ends a begun step, as BP5's does, and what nobody put reads as 0.

**Fix.** If any rank comes from `Close` inside a begun step, or has had a `Put` throw, all ranks refuse a step in which
a variable has more holes than when it was last put. Refusing every such `Close` had been tried and undone, since
programs may leave out their last `EndStep`. Comparing only with the step before would miss a first step.

**Test.** `test_adios2_close_publishes_half_step`, and `test_close_refuses_new_holes` for a first step and for one
failing rank.

**Cost.** One more sum over the ranks in each step. A program that leaves new holes in its last step must call
`EndStep`.
