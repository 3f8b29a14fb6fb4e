# refilled_gap_hides_the_next

**Found by** a model, testing import.

**How it showed.** An import left out steps 2 and 3, and the stream was closed. A consumer was told that step 2 was lost. The model opened the stream
again and put step 2, and the consumer got that, but never heard that step 3 was still missing.

**Cause.** One error stands for all the gaps that a close passes, and names the first. When that step came, `FillGap` moved the news on to the next,
but kept the note of who was told.

**Fix.** A refill notes the next gap as `untold_from`, and consumers are told again once a step or a close passes that. Clearing the note at once would
have given a running consumer a false error for each step that a model or an import is about to bring. See [The fate of each step](../fates-of-steps.md).

**Tests.** `test_refilled_gap_hides_the_next`, `test_gap_behind_a_refilled_one_is_told_once_it_is_passed`, and `Gaps.*` with 200 drawn orders.
