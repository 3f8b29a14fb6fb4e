# adios_failed_block_get_frees_step

**Found by** a model, testing the clients.

**How it showed.** In an outage, a deferred get of a block threw as it fetched the list of blocks. `EndStep` then freed the step unread. So it did after a `Sync` get that had failed, or a get that was refused.

**Cause.** Only `PerformGets` marked the step as unread.

**Fix.** Every get and every question about blocks goes through `UnmetReads`, and `EndStep` keeps the step while any rank has one left. A read that failed is met when the same one succeeds. Marking fetches, not calls, would let another variable's get clear the mark, since all share the list of blocks. A mark that never clears would make a program that repeats a call do the whole step again. A refused get can never succeed, so any get of its variable meets it. Mistakes that ADIOS2 refuses before it calls the engine are not seen.

**Test.** `test_adios_failed_block_get_frees_step` and `test_a_refused_get_keeps_the_step_until_its_variable_is_read`.

**Cost.** A program that ignores a get which always fails no longer gets past that step, until it is mended or the step is aborted.
