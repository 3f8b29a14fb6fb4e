# salvage_repeats_unpinned_step

**Found by** a model, testing the fix of [salvage_forgets_later_open_step](salvage_forgets_later_open_step.md). **It is open**.

**How it showed.** A reader had read steps 0 to 3 and unpinned them, to release them later by number. All hosts rebooted, which lost step 0 and kept the
others. After its one `data_lost`, the reader's `Next` returned step 1 again, so a sum over the window counted it twice.

**Cause.** `Recognise` in `src/client/reading.cpp` takes a kept step for the reader's own only while its handle is pinned. With no salvage, or before the
first step in doubt, `Next` passes an unpinned step like any other that it has given.

**Test.** `test_salvage_repeats_unpinned_step`, which is expected to fail.
