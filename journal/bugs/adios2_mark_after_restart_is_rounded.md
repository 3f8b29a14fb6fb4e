# adios2_mark_after_restart_is_rounded

**Fixed.** **Found by** a model, testing the fix of [the late mark](adios2_late_mark_is_rounded.md).

**How it showed.** With `KeepBits=3`, a model put -999 and had no `_FillValue`. It was restarted at the next step, and now defined one. The earlier step held -1024, and nothing threw.

**Cause.** Only the process remembered which of its variables were rounded without a mark.

**Fix.** The plugin keeps that in a note in the stream's record, which lasts until a rewind to step 0, and goes into exports. Every `Open` reads it, so ranks that take turns share it too.
It has each variable's range, and the last six steps at which that grew. So a restart from before the stray value is taken, and the refusal names that step.

| Option | Verdict |
|---|---|
| Read the last step's header | Not built. That step may be freed |
| The ledger notes which arrays were rounded with no mark | Not built. Without a range it would refuse every model that gains a mark, even one whose values never came near it |
| Exact ranges | Not built. Among many variables some range grows at every step, and each change is a command that the put waits for |
| **Ranges rounded outwards to four bits** | Chosen. A late mark within 7% beyond the values is refused too |

**Cost.** One more request in an `Open` past step 0, and a command whenever a range grows by such a notch. A note over 64 KiB first drops the steps at which ranges grew. Before it did, 400 variables
with marks passed that size, and the bug was back. It was back again with about a thousand, whose names alone are too much. Such a note now has one range for all variables of one rounding and one set of marks,
and four bytes of each name's hash. That holds about 16,000, and errs only towards a refusal. A table of roundings, with names and ranges kept, was not built: it would hold about 3,000.

**Where there is no room.** The bug was back if two thousand variables each had another mark, if other streams had taken the ledger's room for notes (400 were enough with 64 MiB),
or after seven roundings of one variable. Now a note begins with 64 bytes that the ledger always keeps: the first rounded step, one range for all variables that lacked each mark, and a digest of the marks so far.
A launch with the same marks goes on. One with others is refused if any of them could have been rounded into that range, even a mark that was always there. The message says so, and what to do.

| Option | Verdict |
|---|---|
| Wait for room | Not built. It would stall a step that readers await behind other streams' backlogs |
| Store the step unrounded | Not built. Its type would change from step to step, which an archive refuses |
| Note only that something was forgotten | Not built. Every restart of a model with marks would be refused |
| A filter of the unmarked variables' names | Not built. The 30 bytes that are left would fill up at a few dozen |

Steps that 0.5.0 rounded have no note.

**Tests.** `test_adios2_mark_after_restart_is_rounded`, `test_late_mark_*` and `test_a_restart_from_before_the_rounded_mark_is_taken`.
