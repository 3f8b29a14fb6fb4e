# queued_put_blames_healthy_cluster

**Found by** a model, testing the core.

**How it showed.** A put that timed out behind its writer's earlier put, which lacked room, got `unavailable`.

**Cause.** It had asked the cluster nothing, and so had no reason of its own.

**Fix.** It gives the reason of the put that it waits for.

**Cost.** None.

**Tests.** `test_queued_put_blames_healthy_cluster`.
