# adios2_close_publishes_step_without_arrays

**Found by** a model, testing ADIOS2's Python interface.

**How it showed.** A model raised between two arrays, inside `with adios2.Stream(...)`, whose end calls `Close`. Readers got the step without its
second array, and then a clean end. BP5 does the same.

**Cause.** [The check for new holes](adios2_close_publishes_half_step.md) looked only at the variables that the step has.

**Fix.** `Close` refuses a step that `BeginStep` began if it has some of the variables that every earlier step had, and no others. That holds only
while the program has always called `EndStep`. A first step has nothing to be compared with. An empty step is still published, since a loop that
leaves after its `BeginStep` makes the same calls. In both, readers see that the variable is absent, as with BP5.

**Test.** `test_adios2_close_publishes_step_without_arrays`, and `test_close_publishes_steps_that_may_be_whole` for right programs.

**Cost.** One more sum over the ranks in each step. A program whose last step alone lacks a variable must call `EndStep`.
