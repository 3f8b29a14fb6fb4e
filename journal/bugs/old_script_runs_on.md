# An old script that runs on releases for the new job

This bug is fixed. Its tests are in `tests/bugs/streams/test_subscribers_steps.py`, and the library's are in `bindings/python/tests/test_subscriptions.py`.

A group of two ranks changes to one, and the old job's script is not stopped. Its rank 0 reads half of a later step and releases it, which frees the step. Each command is a new process,
so its calls are the very ones that the new job would make. A program that opens a new reader for each step is in the same position.

The missing rule: only the job can say how large it is. The ledger marks a subscription as resized, for good. From then on an open or a release must state the present number of ranks,
as producers' commands must name their attempt after a rewind. A script gives `--ranks`. A reader states the number with which its own client had subscribed when the reader was opened.
The gateway refuses an open before it tells of a rewind, so that the old job's open cannot take the new job's news. The ledger refuses a release.

That removed [two earlier guesses](old_job_releases_for_new.md): the ledger's list of ranks that had each step open, and the number that a reader first found.

| Case | Decision |
|---|---|
| Unsubscribe, then subscribe with another number | The stream keeps each group's number. At first only the note of its leaving did, [which could be lost](forgotten_group_returns_as_new.md) |
| Dormancy, export and import | The mark is part of the subscription's record. An import also sets it if the two clusters have different numbers |
| `sluice archive --part I/N` | Part 0 subscribes with one rank and releases for all, but a model may then declare the group with N. So a release carries the subscribed number apart from `--ranks`, which alone is compared with a declaration |
| ADIOS2 | Every rank opens steps with its own client, and only rank 0 used to subscribe. Now all do, which costs each a call in `Open` |
| Workers | They state one rank |

| Option | Why not |
|---|---|
| A new argument of `OpenReader` | Four languages would need it, and `Subscribe` already says the same |
| A reader follows its client's latest `Subscribe` | A loop that was cut for the old size would pass for the new job |
| Clear the mark after some steps or some time | Nothing shows that the old job has ended |

The price is that a job which changes its size must state it, even if it stopped its old ranks first. A client keeps one small record for each group that it has subscribed, until it unsubscribes.
