# one_large_step_takes_window_under_shared_quota

**Found by** a model, testing admission.

**How it showed.** Two streams shared a quota of 68 MiB. One had begun with a step of 28 MiB, and went on with steps of 1 MiB. The model put two steps
of 16 MiB to the other for each of those, and the analysis waited for the small step before it read the two. The second put got `backpressure` until its
timeout, while two thirds of the quota were empty, and the analysis waited for the model. There was no fault, and the message named nothing to declare.
The same programs finished before the fix of `second_step_takes_room_under_shared_quota`.

**Cause.** `Grants::LeftUnder` makes a step in its stream's window leave room for the largest step that each other stream has ever had, unless a reader
waits for that very step. The reader here waits in another stream. So one large step shrinks its neighbours' windows to one step for good, though
[the manual](../../docs/admission.md#quotas) gives each its window within the quota, and says that only a backlog leaves such room.

**Test.** `test_one_large_step_takes_window_under_shared_quota`.
