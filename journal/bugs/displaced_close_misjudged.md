# displaced_close_misjudged

**Found by** a model, testing the fix of [displaced_writer_dies_unreported](displaced_writer_dies_unreported.md).

**How it showed.** With two jobs on one stream, readers got a false `end_of_stream`. With two borrowings of a rank in a row, a close was lost, and they got no end.

**Cause.** The fix kept one time of a displaced writer's close for the whole stream, so one rank's late close revived another's.

**Fix.** It is a set of ranks.

**Test.** `OneRank.IsNotClosedByTheLateCloseOfAnother` and `IsClosedByAWriterThatClosedDuringASecondBorrowing`.

**Cost.** That set.
