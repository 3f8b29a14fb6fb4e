# adios2_empty_turn_leaves_stream_open

**Found by** a model, testing the connectors.

**How it showed.** After a last `Append` by one rank that put nothing, the stream never ended.

**Cause.** That rank opened participant 0, and detached the writer that it held under its earlier number. Nobody closed
that one.

**Fix.** A process holds a writer for each number that it has had, and closes them all.

**Test.** `test_adios2_empty_turn_leaves_stream_open`.

**Cost.** None.
