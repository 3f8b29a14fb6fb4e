# early_put_keeps_flash_awaited

**Found by** the project's own tests, on a loaded machine.

**How it showed.** `test_purged_flash_never_used_again` failed in 8 of 24 runs. A node whose flash folder was missing went on waiting for it after the
last step from before its start was released, so puts stalled.

**Cause.** The steps that might need the folder were those in the cluster's first answer to the node. A step that was put before that answer counted
too, and could not spill.

**Fix.** They are the steps in the node's own ledger when that first lists the process, which it looks at before it says that it has recovered. I
first only asked more eagerly, and 5 of 60 runs still failed.

**Test.** `test_purged_flash_never_used_again`, unchanged.

**Cost.** None. A put that is acknowledged between the node's joining and its next tick would still count.
