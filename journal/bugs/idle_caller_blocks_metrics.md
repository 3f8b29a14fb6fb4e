# idle_caller_blocks_metrics

**Found by** a model, testing the operator's commands.

**How it showed.** One connection that sent nothing held up scrapes for 30 s.

**Cause.** The server had one thread, and its library's default timeout.

**Fix.** Two threads, and a timeout of 1 s.

**Tests.** `test_idle_caller_blocks_metrics`.

**Cost.** One more thread in a node that serves metrics.
