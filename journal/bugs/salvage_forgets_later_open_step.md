# salvage_forgets_later_open_step

**Found by** a model, testing the core.

**How it showed.** A reader had two steps open, of which only the second was durable. After a reboot of all hosts and its `data_lost`, its `Next`
returned that second step again, so a program that reads ahead counted it twice. If it released the step first, and had opened it in the last second
before the reboot, its `Next` got `fenced` although the consumer had no other reader (`salvage_fences_only_reader`).

**Cause.** The reader forgot every open step from the first in doubt on, although a salvage keeps the later ones that are on flash. It then did not
count their release as its own.

**Fix.** It keeps them, as doubted. It does not ask `Next` to pass them, since another step may have taken the number. If `Next` finds one with the same fingerprint and generation, and [the ledger honours the open](restored_reader_passes_unreadable_handle.md), the open counts again and `Next` goes on. A worker is still given the step anew, since its claim may be
lost.

**Test.** `test_salvage_forgets_later_open_step`, and `test_salvage_fences_only_reader`.

**Cost.** One more open for each such step.
