# running_reader_misses_second_gap

**Found by** a model, testing the fixes to recovery.

**How it showed.** An import left out steps 1 and 4. A reader or worker heard of step 1, read on, and later passed step 4 with no error. A script's
late `confirm` of the first gap ended the news of the second too.

**Cause.** A reader keeps the first step of the last loss that it heard of, and `Loss::ToldBy` took that for knowledge of every loss that begins
later. A salvage clears it with a new era, but a gap has none.

**Fix.** The stream counts how often it has passed lost steps. A reader learns the count when it resumes, and names it with what it has heard. What it
heard at a lower count proves nothing, and neither does news that was postponed by then. If the count changes while an open is under way, the reader
asks again. Comparing the steps alone would not do: while any consumer has yet to hear of the first gap, the news of both begins at the same step.
That is all that can be done for clients of 0.4.0, which do not count.

**Test.** `test_running_reader_misses_second_gap` and `test_script_confirms_a_gap_that_it_was_not_shown`.

**Cost.** A field in the stream's record, an optional one in four messages, and at most a second round trip for the error.
