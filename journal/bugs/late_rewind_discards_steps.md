# late_rewind_discards_steps

**Found by** a model, testing the ledger's replication.

**How it showed.** A rewind timed out on a paused gateway. The program put a step, the gateway resumed, and the step was discarded.

**Cause.** `Rewind` named only its epoch, which a failed rewind leaves unchanged.

**Fix.** It names the index of its look, and is refused if anything was written to the stream since. The refusal holds producers back for
the caller's next try. See [late commands](../late-commands.md).

**Test.** The scenario `a_late_rewind_spares_newer_steps`, and `Ranks.ThatNeverPauseAreStillRewound`.

**Cost.** A late copy of a failed rewind pauses the stream's puts for about 2 s.
