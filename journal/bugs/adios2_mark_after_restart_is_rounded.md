# adios2_mark_after_restart_is_rounded

**Open.** **Found by** a model, testing the fix of [the late mark](adios2_late_mark_is_rounded.md).

**How it showed.** With `KeepBits=3`, a model put -999 and had no `_FillValue`. It was restarted at the next step, and now defined one. The earlier step held -1024, and nothing threw.

**Cause.** Only the process remembers which of its variables were rounded without a mark.

**Why it stays.** The earlier steps may be freed by then, so the ledger would have to keep each variable's range. That was not tried. A check could only tell of the rounding, and not undo it.

**Test.** `test_adios2_mark_after_restart_is_rounded`, which is expected to fail.
