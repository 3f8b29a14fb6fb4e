# retirement_outlives_resize

**Fixed.** **Found by** a model, testing [readers' sizes](../readers-sizes.md).

**How it showed.** Rank 0 of 2 was retired. The model then declared the group with one rank, and every later step was freed unread. With three ranks, a third of each was.

**Cause.** A retirement named a rank, and a rank's part goes by the size of its job. Only a new subscription ended it.

**Fix.** The group's record has its latest size. Whatever deals steps in another size ends the retirements of single ranks: a declaration, a reader that takes over the backlog, or the end of a larger subscription.
A whole group stays retired. Steps that come with an export's record change nothing, since the record is newer than they are.

| Option | Verdict |
|---|---|
| Keep a retirement for each size | Not built. A group that goes from 2 to 1 and back has a new job of 2, whose part would still be freed unread |
| End it when a job of the new size first reads | Not built. The steps before that would be freed unread |
| **End it at the change** | Chosen. The worst that it does is hold steps, which `sluice status` shows |

A group that unsubscribed and was then declared came back with its old size on record, so a retirement outlived its next change. The record of a group that has left is now kept up too.

**Cost.** A rank that is to stay away must be retired again, also after a declaration that was aborted or rewound. An archive in parts relies on retirements, so it renews them when a step has another size, or when the stream's record lacks them.

An export of 0.5.0 has only a group's largest size. So if the group had shrunk, the first step after the import ends its ranks' retirements. An upgrade in place keeps them.

**Tests.** `test_retirement_outlives_resize.py`, `GroupRanks.InAnyOrderARankIsRetiredOnlyUntilTheSizeChanges`, and `test_parts_release_for_a_group_whose_size_changes`.
