# loop_frees_delayed

**Found by** a model, testing the fix of [loop_frees_lazy](loop_frees_lazy.md).

**How it showed.** A loop that read each step's time, and gave its field to `dask.delayed`, freed the stream with the fields unread.

**Cause.** An impure `delayed` neither names nor pickles its arguments, so nothing marked the step.

**Fix.** Dask asks every argument whether it is a graph, and that now marks the step. The wider rule, to refuse while any unread variable
is alive, would also cover closures and threads. But it would refuse every loop that keeps a variable for its shape, so a loop that reads
one array still releases a step whose other variables the program has kept by its own means.

A step that is itself the argument was missed at first, and is now marked likewise.

**Since 0.4.0** that fix is gone. [Only `release()` releases](../releasing-in-python.md).

**Test.** `test_loop_frees_delayed` and `test_loop_frees_delayed_step`.
