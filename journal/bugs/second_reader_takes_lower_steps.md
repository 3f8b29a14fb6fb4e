# second_reader_takes_lower_steps

**Open.** **Found by** a model, going through the manual.

**How it shows.** A program opens steps 0 and 4 by number. A second one reads steps 1 to 3 as the same consumer. The first then ends cleanly, with two steps of five.

**Cause.** The stream notes only the highest step that a consumer has read.

**Why it stays.** [Two designs were weighed](../readers-sizes.md#one-owner), and neither was built.

**What to do.** Give each program a group of its own.

**Test.** `test_second_reader_takes_lower_steps`, which is expected to fail.
