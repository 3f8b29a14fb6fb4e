# adios2_close_drops_attributes

**Found by** a model, testing the clients.

**How it showed.** A stream that was closed with attributes and no step gave its readers nothing, if its IO had
variables. BP5 gives one step.

**Cause.** That step would have taken the number of a first output that is appended later. A first fix did so, lost an
output at a restart, and was undone.

**Fix.** `Close` prepares the step, and rank 0 puts it only when the stream ends. An `Append` takes the attributes over,
and rewinds the step if it is there already. See [the design](../when-an-adios2-stream-ends.md).

**Test.** `test_adios2_close_drops_attributes`, and the others in its file.

**Cost.** Without `EndOfStream=Close`, readers get that step only when the program ends.
