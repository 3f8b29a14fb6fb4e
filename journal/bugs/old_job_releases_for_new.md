# An old job's release counts for the new one

This bug is open. Its test is in `tests/bugs/streams/test_subscribers_steps.py`.

A group of two ranks changes to one after rank 0 ran `sluice next`. That rank's `sluice release` then frees the step, though nobody has read the other half. The command is a new process, so its release is later than the group's `since`.

An untried fix: once a begun step has other ranks, refuse a release by number from a rank that has not been handed the step since.

That needs a new record for each rank in `GroupProgress`. Its `contact` is for the whole group, and pins end with their processes. From reading the code, it would also leave a case open: an old job that runs `sluice get` for its half after the change is handed the step anew. To close that, a release must say how many ranks its job has.
