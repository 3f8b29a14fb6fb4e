# adios2_append_ends_running_reader

**Found by** a model, following up leads.

**How it showed.** A model opened its stream with `Append` for each output. Its reader got `EndOfStream` after the
first, and exited with 0.

**Cause.** Every `Close` ended the stream.

**Fix.** Once a program has come back to append, its stream ends only when it exits. `EndOfStream=Exit` does so from the
start. If a reader has reached the end that the first `Close` made, the `Append` throws, and names that parameter. [When
an ADIOS2 stream ends](../when-an-adios2-stream-ends.md) has the reasons.

**Test.** `test_adios2_append_ends_running_reader`, and tests/bugs/adios/test_ends_and_holes.py.

**Cost.** A program whose reader must end between its appends needs `EndOfStream=Close`. Two tests in test_appends.py
are of that kind, and now set it.
