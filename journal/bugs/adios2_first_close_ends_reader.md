# adios2_first_close_ends_reader

**Open.** **Found by** a model, as what is left of [another bug](adios2_append_ends_running_reader.md).

**How it showed.** A model opens, puts and closes at each output. A reader that keeps up ends cleanly after the first, and the model's next `Append` throws.

**Cause.** The first `Close` is taken at its word.

**Why it stays.** Until it appends, the model makes [the calls of one that has finished](../when-an-adios2-stream-ends.md#why-that-first-end-stays), and that waits for its reader to end.

**What to do.** Set `EndOfStream=Exit`.

**Test.** `test_adios2_first_close_ends_reader`, which is expected to fail.

**Review.** Another model agrees. Either answer fails one of two right programs that have made the same calls.
