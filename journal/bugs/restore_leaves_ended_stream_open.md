# restore_leaves_ended_stream_open

**Found by** a model, testing the operator's tools.

**How it showed.** A stream was closed after its last export, and restored whole after a reboot. Its readers waited for
ever.

**Cause.** The salvage had opened the stream, and nothing remembered that it had been closed.

**Fix.** The salvage notes that, and a restore that lacks no dropped step closes the stream again.

**Test.** `test_restore_leaves_ended_stream_open`.

**Cost.** None.
