# restored_reader_passes_unreadable_handle

**Found by** a model, testing the fix of [salvage_forgets_later_open_step](salvage_forgets_later_open_step.md), which caused it. **It is open**.

**How it showed.** The nodes' folders were restored from a backup while a reader had three steps open. Steps 1 and 2 were kept, but `Next` went on to
step 3, and their old handles gave `data_lost`. Their releases succeeded and freed nothing. Before that fix, `Next` gave them anew.

**Cause.** `Recognise` in `src/client/reading.cpp` asks only whether it is the same step. The ledger honours the old handle only if it continues that
handle's era, which it does not once it has put every stream in doubt.

**Test.** `test_restored_reader_passes_unreadable_handle`, which is expected to fail.
