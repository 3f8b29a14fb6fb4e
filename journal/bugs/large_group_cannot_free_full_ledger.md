# large_group_cannot_free_full_ledger

**Found by** a model, trying the limit of [an earlier fix](full_ledger_refuses_awaited_subscriber.md).

**How it showed.** With `--ledger-memory 6MiB`, 675 steps that waited for a subscriber filled the ledger. A group of
8,192 ranks then got `backpressure` for good.

**Cause.** Every step gets a bit for each rank at once. Nothing can be lent, and a subscription may pass the budget by
only half.

**Fix.** **Still open.** A larger overdraft would only move the limit, and take the room of the group's pins. The bits
would have to be made at a step's first release, which may never be refused. A smaller group can subscribe, or the large
one can do so before the backlog grows.

**Test.** `test_large_group_cannot_free_full_ledger`.

**Cost.** None so far.

**Review.** Another model sees a fix left to try. Room for the bits could be kept for the oldest step only, and the others get theirs at their first open, which may wait.
That was not built: a rank may release a step that it never opened, and that release would then need room.

**Without that option.** `--ledger-memory` has been [deleted](../deleting-ledger-memory.md), which was expected to end this. It does not: on nodes of 64 MiB,
tiny steps go on until they have all that may be lent, and the group is refused as before. The test now does that. Bits that are made at a step's first
release were weighed again. One rank that ran through the backlog would then fill the ledger, and leave the others no room for their pins.

**Smaller sets.** These were counted from `RanksCost`, and not built. A set is encoded with a byte for each rank, and snapshots count five times, so 8,192 ranks cost a step
43 KB. A waiting step keeps 1.5 KB for them. With a bit for each they would cost 7 KB, which only moves the limit. Ranges cost little only while the ranks keep pace, and a
release may not be refused. What would end it is one position for each rank in the group's record, and exceptions in the steps. That changes every rule that reads a step's releases.
