# late_close_after_dormancy

**Found by** a model, following earlier testers' leads.

**How it showed.** A paused gateway's old `CloseStream` closed a stream that had been reopened, and had been dormant in between.

**Cause.** Dormancy forgot when the stream was reopened.

**Fix.** A stream that wakes notes when, and a close or a rewind from before that must look again. See [late commands](../late-commands.md).

**Test.** `Forgetting.ByDormancyLetsNoLateCloseOrRewindThrough`.

**Cost.** None.
