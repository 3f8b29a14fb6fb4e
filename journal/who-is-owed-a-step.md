# Who is owed a step

**Problem.** Testers lost steps in five ways with no fault at all. Each time the ledger did what its rule said, and a reader ended cleanly without steps that its user meant it to have. The options below were weighed by
reading, and only those in bold were built.

## A monitor behind a backlog

[The bug](bugs/first_monitor_frees_waiting_steps.md).

| Option | Verdict |
|---|---|
| Only a group that takes every step ends the wait | It stalls every model whose only reader is a monitor |
| Accept the monitor, and spare the steps that are waiting | A running model's later steps still go, so the analysis gets a backlog and then a gap |
| **Refuse, unless the user says where the group starts** | Nothing changes until somebody has chosen. A monitor that comes before any step works as before |

An unsubscribe and an import have no caller to refuse, so there the steps are spared. That made the wait a state of its own, where it used to be worked out from the subscriptions.

## Two programs as one consumer

[The bug](bugs/analysis_started_twice_splits_steps.md).

| Option | Verdict |
|---|---|
| An open fences earlier readers, as for writers | An operator's `sluice next` would stop the analysis |
| Note which client last released a step for each consumer | One entry for each rank, since each has its own client. The slower program's next release overwrites the evidence |
| Count each consumer's releases | A reader cannot know its own count after a release that got no answer |
| **Note the highest step that each consumer has opened and released** | Neighbouring ranks share one entry, and a reader can bound its own part without any answer |

A killed reader's release can arrive after its successor has begun. So a new reader's mark includes the steps that its consumer has pinned, or had pinned.

## A group that changes size

[Growth](bugs/added_analysis_rank_skips_backlog.md) cannot be left to an error for the new rank, because the old ranks may have freed the backlog before that rank starts. The steps must be dealt anew.

What of a step that some ranks have released? If the job was replaced, their parts have moved, and keeping the releases leaves a band that nobody read. If ranks were added to a running job, dropping the releases gives
a step twice. The first fix dropped the releases, and had a reader repeat its own. That [failed](bugs/growth_erases_releases.md) for every rank that did not
use a new client's `Next`. Now the ledger keeps them apart, and waits for each rank to show which it is: one that releases a step of the new size, or reads on after the others have finished, is running on, and one that opens a new reader has restarted.

For [a subscription that is larger than the declaration](bugs/early_subscriber_loses_ranks_to_declaration.md), the first plan was to refuse callers that state the larger size. But ranks whose job script subscribed for them state
nothing, and would have lost half of each step as before. And the job could never have read the steps. Dealing to the larger size needs no error.
