# subscriber_begins_past_aborted_step

**Found by** a model, testing the core. `first_worker_ends_before_earlier_steps` has the same cause.

**How it showed.** Step 1000 was declared by mistake, and aborted. Workers started, and the model put steps 3 to 9. The workers got none, and ended cleanly.

**Cause.** A new group began at a number, one past the highest that had been used or the lowest that was waiting, and took nothing below it.

**Fix.** A group that gave no `first_step` takes every step that a writer declares after it has joined, whatever its number. An import's steps still go by the number, since the group may have finished those in another cluster.

**Cost.** A group may get steps below the one that its call returned.

**Tests.** Those of both names.
