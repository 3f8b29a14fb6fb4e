# failed_up_deletes_puts

**Found by** a model, testing the operator's commands.

**How it showed.** A producer was waiting for the cluster file of a first `up`. Its put was acknowledged, one node crashed, and `up` deleted
the whole cluster.

**Cause.** A first `up` that failed cleaned up as `down --discard` does.

**Fix.** It cleans up through the [one check](../one-check-before-deleting.md). If that refuses, the nodes run on and the message says so.

**Tests.** `test_failed_up_deletes_puts`.

**Cost.** A failing `up` takes a few seconds longer.
