# down_trusts_foreign_log

**Found by** a model, testing the operator's commands.

**How it showed.** After a reboot another account made a folder under a node's old name in `/dev/shm`, with a longer log and no steps.
`down` believed it, and deleted five steps on flash.

**Cause.** Recorded paths were read with no check of their owner, and the highest index won.

**Fix.** Another user's data folder counts as absent: it is not read, locked or removed. The node takes another name.

**Tests.** `test_down_trusts_foreign_log`.

**Cost.** Root can no longer run `down` on another user's cluster, except as that user.
