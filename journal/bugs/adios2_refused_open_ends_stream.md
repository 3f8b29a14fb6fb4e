# adios2_refused_open_ends_stream

**Found by** a model, testing 0.6.0.

**How it showed.** With `EndOfStream=Exit`, a second `Write` was refused for unread steps and the program died of it. Its reader got a clean end.

**Cause.** The engine ended the held stream before it asked whether it might go on.

**Fix.** It ends that only if no step is unread. To end it after the rewind was not possible, since the rewind fences the holder.

**Test.** `test_adios2_refused_open_ends_stream`.

**Cost.** One look at the ledger, in such an open.
