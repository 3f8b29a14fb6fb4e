# salvage_repeats_unpinned_step

**Found by** a model, testing the fix of [salvage_forgets_later_open_step](salvage_forgets_later_open_step.md).

**How it showed.** A reader had read some steps and unpinned them, to release them later by number. After a reboot its `Next` gave those that were
kept once more.

**Cause.** I had made an exception of dropped handles, thinking that a repeat was safer there. But `Next` passes such steps at all other times.

**Fix.** The exception is gone.

**Test.** `test_salvage_repeats_unpinned_step`.

**Cost.** None.
