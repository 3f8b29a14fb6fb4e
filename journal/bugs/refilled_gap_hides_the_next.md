# refilled_gap_hides_the_next

**Open.** The consumer has had one `data_lost`, and the import has named every step.

**Found by** a model, testing import.

**How it shows.** An import left out steps 2 and 3, and the stream was closed. A consumer was told that step 2 was lost. The model opened the stream
again and put step 2, and the consumer got that, but never heard that step 3 was still missing.

**Cause.** One error stands for all the gaps that a close passes, and names the first. When that step comes, `FillGap` moves the news on to the next,
but keeps the note of who was told.

**Why it stays.** Clearing that note would give a running consumer a false error for each step that a later import is about to bring. Telling it only
when a writer passes such a gap again was not tried.

**Test.** `test_refilled_gap_hides_the_next`, which is expected to fail.
