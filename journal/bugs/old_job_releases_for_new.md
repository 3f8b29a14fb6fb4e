# An old job's release counts for the new one

This bug is fixed. Its test is in `tests/bugs/streams/test_subscribers_steps.py`.

A group of two ranks changes to one after rank 0 ran `sluice next`. That rank's `sluice release` then frees the step, though nobody has read the other half. The command is a new process, so its release is later than the group's `since`.

The missing rule: a release counts only if it is known to be for the part that the rank has now. When the ranks change, the ledger notes which of them had opened each step. A release of such a step from a process that has opened nothing must say how many ranks its job has, with `--ranks`.

A library's release by number had the same fault, since it was dated by the call. It now carries the index of its reader's open.

| Option | Why not |
|---|---|
| Accept the release once the rank has been handed the step anew | The old job's `get`, or the new job's `next`, would let the old release through |
| Refuse only the first release | A script that repeats a failed command gets through |
| Always ask for `--ranks` after a change | It breaks scripts whose old job had nothing open |

That left the commoner case, a program that is still in its loop when the ranks change. Its `Next` gave it the next step, of which it read its old part, and its release freed that. A repeat of a refused release by number got through too.
So a reader now belongs to the number of ranks that it first finds, by its first call or else its first step, and is refused under any other. The number is compared, and no log index, so the rule holds through dormancy and a salvage with no new record.
A process that changes its own group's size must open a new reader.

[A job that keeps no reader](old_script_runs_on.md) is exposed only by `--ranks`.
