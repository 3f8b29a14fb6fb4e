# one_large_step_takes_window_under_shared_quota

**Found by** a model, testing admission.

**How it showed.** Two streams shared a quota of 68 MiB. One had begun with a step of 28 MiB, and went on with steps of 1 MiB. The model put two steps
of 16 MiB to the other for each of those, and the analysis waited for the small step before it read the two. The second put got `backpressure` until its
timeout, while two thirds of the quota were empty, and the analysis waited for the model. There was no fault, and the message named nothing to declare.
The same programs finished before the fix of `second_step_takes_room_under_shared_quota`.

**Cause.** `Grants::LeftUnder` made a step in its stream's window leave room for the largest step that each other stream had ever had, unless a reader
waited for that very step. The reader here waits in another stream. So one large step shrank its neighbours' windows to one step for good, though
[the manual](../../docs/admission.md#quotas) gives each its window within the quota, and says that only a backlog leaves such room.

**Fix.** That part of the earlier fix is undone. No release had it. Its other parts bind only backlogs, and so take no window. To check that, one stream
began with a large step on six nodes, and I counted how many unread steps of 8 MiB another then got:

| Limit | Large step, MiB | Before the earlier fix | Now |
|---|---|---|---|
| A shared quota of 68 MiB | 20, 28, 32, 36, 42, 44, 46 | 3, 2, 2, 2, 2, 4, 4 | 3, 2, 2, 2, 2, 2, 4 |
| Nodes of 64 MiB, with no quota | 50, 65, 75, 82, 88, 94, 100 | 6, 4, 3, 2, 2, 6, 6 | 6, 4, 3, 2, 2, 4, 3 |

So a step that only just fits now shortens backlogs, as a slightly smaller one [already did](idle_writers_forbid_any_backlog.md). A model that must be
more than two steps ahead should declare its window.

**Test.** `test_one_large_step_takes_window_under_shared_quota`.

**Cost.** [The rarer deadlock](second_step_takes_room_under_shared_quota.md) is open again.
