# adios_torn_step_forgotten

**Found by** a model, testing the fix of [adios_append_in_turns](adios_append_in_turns.md).

**How it showed.** Two ranks tore a step, a third appended the next, and then all three appended. The torn step stayed half filled, and the reader stopped there.

**Cause.** Only the latest place that any rank knew was kept.

**Fix.** `Append` also aborts each earlier step that some rank has torn, if it is unfinished and has that rank's declaration.

**Test.** `test_adios_torn_step_forgotten` in tests/bugs/adios.

**Cost.** A request for each such step.
