# restored_reader_passes_unreadable_handle

**Found by** a model, testing the fix of [salvage_forgets_later_open_step](salvage_forgets_later_open_step.md), which caused it.

**How it showed.** After a restore from a backup, a running reader's `Next` passed the steps that it had open. Their old handles gave `data_lost`, and
their releases freed nothing.

**Cause.** The reader took a step for its own again if it was the same step. But a ledger that was put back honours no open from before.

**Fix.** The answer to an open says since which era the ledger vouches for opens. An older one does not count again, so `Next` gives that step anew.

**Test.** `test_restored_reader_passes_unreadable_handle`.

**Cost.** A few bytes in each such answer. Nodes of 0.4.0 do not send them, so they still give a kept step twice.
