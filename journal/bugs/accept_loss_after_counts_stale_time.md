# accept_loss_after_counts_stale_time

**Found by** a model, testing recovery.

**How it showed.** `--accept-loss-after` discarded every step seconds after two nodes restarted without their folders.

**Cause.** Its clock ran on while those nodes were stopped.

**Fix.** The clock starts again whenever a node is silent, or other folders are missing.

**Test.** `test_accept_loss_after_counts_stale_time`, and `ConsentTest`.

**Cost.** Nodes that keep dropping out put the loss off.
