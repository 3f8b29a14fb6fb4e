# restore_without_salvage_leaves_stream_open

**Found by** a model, testing the operator's tools.

**How it showed.** Two of five nodes rebooted. A whole restore left the closed stream open, and its readers waited for
ever.

**Cause.** Only a salvage noted that the stream had been closed.

**Fix.** A restore's rewind notes it too, so a restore that is interrupted and repeated still knows.

**Test.** `test_restore_without_salvage_leaves_stream_open`.

**Cost.** None.
