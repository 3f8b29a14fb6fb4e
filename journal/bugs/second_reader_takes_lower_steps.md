# second_reader_takes_lower_steps

**Fixed.** **Found by** a model, going through the manual.

**How it showed.** A program opens steps 0 and 4 by number. A second one reads steps 1 to 3 as the same consumer. The first then ended cleanly, with two steps of five.

**Cause.** The stream noted only the highest step that a consumer had read.

**Fix.** It notes [the last four](../readers-sizes.md#one-owner), and each reader knows which steps it has had.

**Tests.** `test_second_reader_takes_lower_steps`, and the two that follow it.

**Tried afterwards, here and on 0.5.0,** with no false `fenced`: a pool that releases through other readers, the same under `any_of`, and three threads on one reader across a rewind and a restart of all nodes.
`NoReaderIsToldThatAStepIsOverUntilThatIsOnDisk` had a second reader release a lower step, which is now rightly fenced. With one reader, its first `Next` waits for the disks by the same rule.
