# adios2_first_close_ends_reader

**Found by** a model, as what was left of [another bug](adios2_append_ends_running_reader.md).

**How it showed.** A model opened, put and closed at each output. A reader that kept up ended cleanly after the first, and the model's next `Append` threw.

**Cause.** The first `Close` was taken at its word. Until it appends, such a model makes the calls of one that has finished, and that waits for its reader to end.

**Fix.** A writer's `Open` [throws unless `EndOfStream` is set](../when-an-adios2-stream-ends.md#the-writer-must-say).

**Test.** `test_adios2_first_close_ends_reader`.

**Cost.** Every writer's XML needs one more line.
