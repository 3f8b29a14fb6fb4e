# open_races_forget

**Found by** a model, running the simulator, in 7 of 20,800 seeds.

**How it showed.** A writer opened a new stream as `sluice forget` ran. Its first put got `too_large`, which said that the stream had been forgotten.

**Cause.** The open's look and the `forget` were in one entry of the log. The look showed the name's old life, and its index was not below the new one, so the open was not sent back.

**Fix.** An open whose look is in the entry that began the stream's life looks again.

**Test.** `ManyStreams.PastTheLimitNewNamesAreRefusedUntilAnOperatorForgetsTheOld`.

**Cost.** One more try for such an open.
