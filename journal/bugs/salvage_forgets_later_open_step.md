# salvage_forgets_later_open_step

**Found by** a model, testing the core.

**How it showed.** A reader had two steps open, of which only the second was durable. After a reboot of all hosts and its `data_lost`, its `Next`
returned that second step again, so a program that reads ahead counted it twice. If it released the step first, and had opened it in the last second
before the reboot, its `Next` got `fenced` although the consumer had no other reader (`salvage_fences_only_reader`).

**Cause.** `LearnOfLoss` in `src/client/reading.cpp` forgets every open step from the first in doubt on, although a salvage keeps the later ones
that are on flash. `ReleaseIn` then does not raise `known_to` for such a step, while the ledger does raise `read_to`.

**Test.** `test_salvage_forgets_later_open_step`, and `test_salvage_fences_only_reader`.
