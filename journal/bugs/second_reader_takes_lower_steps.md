# second_reader_takes_lower_steps

**Fixed.** **Found by** a model, going through the manual.

**How it showed.** A program opens steps 0 and 4 by number. A second one reads steps 1 to 3 as the same consumer. The first then ended cleanly, with two steps of five.

**Cause.** The stream noted only the highest step that a consumer had read.

**Fix.** It notes [the last four](../readers-sizes.md#one-owner), and each reader knows which steps it has had.

**Tests.** `test_second_reader_takes_lower_steps`, and the two that follow it.
