# forget_strands_reader

**Found by** a model, following earlier testers' leads.

**How it showed.** A stream that had been rewound was forgotten, and its name used again. A reader from before got `unavailable` for ever.

**Cause.** An attempt above the stream's was taken for a gateway that lags, but `forget` had set the attempt back to 0.

**Fix.** That of [k10_old_writer_after_forget](k10_old_writer_after_forget.md): a handle names the life of the stream that it has used.

**Test.** `Dormancy.AndForgetting*`.

**Cost.** Such a reader must be opened anew.
