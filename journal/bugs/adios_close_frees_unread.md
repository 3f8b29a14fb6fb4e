# adios_close_frees_unread

**Found by** a model, testing the connectors.

**How it showed.** A reader left its loop after `BeginStep` and closed. Its next run began a step later, and the step between was never
read. Python's `with adios2.Stream` did so on any exception.

**Cause.** `Close` called `EndStep`, as BP5 does, where that frees nothing.

**Fix.** A reader's `Close` performs its gets and unpins. Only `EndStep` releases.

**Test.** `test_adios_close_frees_unread`, in tests/bugs/adios.

**Cost.** A reader that never calls `EndStep` gets its last step again in its next run.
