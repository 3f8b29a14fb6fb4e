# older_writer_ends_stream_without_pause

**Found by** a model, reviewing the open bugs.

**How it showed.** A rank had two live writers, and `sluice put` detached from it. The older one put within 2 s, and later closed. Readers got `end_of_stream` under the newer one, in 4 runs of 4.

**Cause.** The older writer's put took the detached rank, and it then counted as the newest.

**Fix.** [Each open fences the rank's earlier writers](../one-owner-and-one-run.md), and `sluice put` takes no rank. No rank is handed back, so nothing has to tell a pause from a death.

**Test.** `test_older_writer_ends_stream_without_pause` in tests/bugs/streams: with no third writer, with `sluice put`, and with one that opens and detaches.
