# running_reader_misses_second_gap

**Found by** a model, testing the fixes to recovery.

**How it showed.** An import left out steps 1 and 4. A reader or worker heard of step 1, read on, and later passed step 4 with no error.

**Cause.** A reader keeps the first step of the last loss that it heard of, and `Loss::ToldBy` takes that for knowledge of every loss that begins
later. A salvage clears it with a new era, but a gap has none.

**Fix.** None yet.

**Test.** `test_running_reader_misses_second_gap`.
