# adios2_close_refuses_shrinking_output

**Found by** a model, testing the clients' fixes.

**How it showed.** `Close` refused an output in which one rank had no block, and advised `EndStep`. That threw on the
rank that had put nothing.

**Cause.** Without `BeginStep`, only a `Put` begins a step.

**Fix.** The message and the manual advise both calls. The refusal stays, since a failing rank looks the same.

**Test.** `test_adios2_close_refuses_shrinking_output`.

**Cost.** None.
