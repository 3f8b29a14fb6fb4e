# adios_failed_begin_frees_step

**Found by** a model, testing the clients.

**How it showed.** `BeginStep` threw, since the IO already had a variable of one of the step's names. A program that goes on after errors called `EndStep`, which freed the step unread.

**Cause.** The engine defined the variables after the reader had begun the step, outside the part that puts a step back, and on each rank by itself.

**Fix.** Defining them is part of beginning the step. If it fails on any rank, all put the step back and throw.

**Test.** `test_adios_failed_begin_frees_step`.

**Cost.** One more collective in a reader's `BeginStep`.
