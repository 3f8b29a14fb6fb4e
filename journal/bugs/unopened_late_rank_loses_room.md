# A rank that started late lost the room for its small puts

**Found by:** a model, testing the fix of [early_rank_held_behind_large_step](early_rank_held_behind_large_step.md), which had caused it.

**How it showed:** Rank 0 put its half of a step of 162 MiB, and ran ahead with steps of 10 MiB. Rank 1 opened its writer only then, put pieces of 100
KiB, and got `backpressure` for good.

**Cause:** Early ranks were held only for a late rank whose writer was open. I had judged a late start with small puts too rare to matter.

**Fix:** A rank with no writer is waited for again, unless something shows that the held program serves it: a sealed rank's writer has gone, or its
client has late ranks' writers open too. Nor is it waited for if its mirrored part could never fit.

**Test:** `Promise.AlsoIfItsPartsOfLaterStepsAreTooSmallToMakeUpForThat`, with none, one and both of the writers open.

**Cost:** A program that opens each writer at its turn is held at its first rank, if the other ranks' mirrored parts would fit without that rank's
later steps and not with them.
