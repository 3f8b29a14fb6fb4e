# adios2_close_drops_attributes

**Found by** a model, testing the clients.

**How it showed.** A stream that is closed with attributes and no step gives its readers nothing, if its IO has
variables. BP5 gives one step.

**Cause.** That step would take the number of a first output that is appended later.

**Fix.** **Still open.** [Two fixes](../when-an-adios2-stream-ends.md) were built and undone, since each could lose an
output.

**Test.** `test_adios2_close_drops_attributes`, which is expected to fail. The tests named `adios2_stand_in_` show what
the second fix broke.

**Cost.** None.
