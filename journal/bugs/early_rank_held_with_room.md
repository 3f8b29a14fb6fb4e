# A rank was held at a step that had room

**Found by:** a model, testing the fixes to promised room. The last release did not have it.

**How it showed:** One process put two admitted steps of 96 MiB rank by rank, in 245 MiB. Rank 0's put to step 1 waited for ever, with 14 MiB stored.

**Cause:** Ranks that have sealed a step are held unless the other ranks' parts would fit even mirrored. That counted all of step 1's reservation as
taken, though most of it was the late ranks' own, which they had not filled and which step 0 can take back.

**Fix:** The late ranks' share of each later reservation counts as room for the late step. With one parity fragment, their share of one more step of the
same size always covers the mirroring, so such steps are not held.

Counting only the bytes that are stored was rejected: a grant comes before its bytes, so many early ranks could pass the check at once. Dropping the
hold was rejected too, since a late rank's small puts could then be stuck behind smaller later steps, which only an abort would free.

That left the hold in place behind a step that would not fit mirrored: see [early_rank_held_behind_large_step](early_rank_held_behind_large_step.md).

**Test:** `Promise.StepsThatFitCanBePutRankByRank`, and `test_early_rank_held_with_room` in `tests/bugs/room/test_precautions.py`.
`Promise.AlsoIfItsPartsOfLaterStepsAreTooSmallToMakeUpForThat` shows the hold where it is needed.

**Cost:** When memory is nearly all promised, a put's check looks at its stream's unfinished steps, until it has found enough room.
