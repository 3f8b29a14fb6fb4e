# adios2_close_pads_step_begun_by_put

**Found by** a model, testing the fixes of the clients and the archive.

**How it showed.** The second output failed after one of two blocks, and its reader got zeros.

**Cause.** `Close` checked only steps of `BeginStep`, and the counts of holes ended with the engine.

**Fix.** The counts last for the run, and every `Close` compares with them. A first output without `BeginStep` has
nothing to be compared with, and is still published.

**Test.** `test_adios2_close_pads_step_begun_by_put`.

**Cost.** A program whose holes grow must call `EndStep`.
