# adios_open_unseen

**Found by** a model, testing the connectors.

**How it showed.** A writer opened a stream that an earlier run had closed, and computed for longer than `OpenTimeoutSecs`. A reader that
started meanwhile saw the old end, and exited with 0 and no steps.

**Cause.** `Open` did nothing in the cluster. ADIOS2 tells a plugin neither the stream's name nor the communicator, and lists the engine
that has them only after `Open` returns. So the run began at the first call.

**Fix.** The plugin finds the engine that is being made among its callers' registers and frames, and begins the run in `Open`. [The plugin's
design](../adios2-plugin.md#opening-in-open) has the options. The refusal of a stream with unread steps now comes before the spin-up too.

**Test.** `test_adios_open_unseen`, in tests/bugs/adios.

**Cost.** One more reliance on ADIOS2's private layout, which is checked at each `Open`. Rank 0 connects twice.
