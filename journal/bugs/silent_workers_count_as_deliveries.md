# silent_workers_count_as_deliveries

**Found by** a model, testing groups of readers.

**How it showed.** Six suspended workers each counted as a delivery of a step that came 10 s later.

**Cause.** A waiting open pinned for its client, however long that had been silent.

**Fix.** A gateway takes no pin for a client that it has not heard for 2 s. The open goes on when the client does.

**Cost.** Up to 0.1 s for a reader that has been suspended.

**Tests.** `test_silent_workers_count_as_deliveries`.
