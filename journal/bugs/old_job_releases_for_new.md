# An old job's release counts for the new one

This bug is fixed. Its test is in `tests/bugs/streams/test_subscribers_steps.py`.

A group of two ranks changes to one after rank 0 ran `sluice next`. That rank's `sluice release` then frees the step, though nobody has read the other half. The command is a new process, so its release is later than the group's `since`.

The missing rule: a release counts only if it is known to be for the part that the rank has now. In the first fix, the ledger noted which ranks had opened each step when their number changed. A release of such a step from a process that had opened nothing had to say how many ranks its job has, with `--ranks`.

A library's release by number had the same fault, since it was dated by the call. It now carries the index of its reader's open.

| Option | Why not |
|---|---|
| Accept the release once the rank has been handed the step anew | The old job's `get`, or the new job's `next`, would let the old release through |
| Refuse only the first release | A script that repeats a failed command gets through |
| Always ask for `--ranks` after a change | It breaks scripts whose old job had nothing open |

That left the commoner case, a program that is still in its loop when the ranks change. Its `Next` gave it the next step, of which it read its old part, and its release freed that. A repeat of a refused release by number got through too.
The second fix bound a reader to the number of ranks that it first found.

Both were guesses, and missed [a job that keeps no reader](old_script_runs_on.md). That page's rule has replaced them. It is the last option in the table, which we were wrong to turn down.
