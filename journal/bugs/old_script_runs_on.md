# An old script that runs on releases for the new job

This bug is open. Its test is in `tests/bugs/streams/test_subscribers_steps.py`.

A group of two ranks changes to one, and the old job's script is not stopped. Its rank 0 reads half of a later step and releases it, which frees the step. Each command is a new process,
so its calls are the very ones that the new job would make. A program that opens a new reader for each step is in the same position. A script that gives `--ranks` is refused, and so is [a reader that lives through the change](old_job_releases_for_new.md).

Only the job can say how large it is. A whole fix would demand that of every release once a subscription's ranks have changed, as producers' commands must name their attempt after a rewind.
The libraries would need an argument for it, and every job that changes its size would have to give it, also one that stops its old ranks first.
