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

An old job that is left running, and opens further steps, is still a second process of the same consumer. Only `--ranks` exposes it.
