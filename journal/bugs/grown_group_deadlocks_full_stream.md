# grown_group_deadlocks_full_stream

**Found by** a model, testing the clients against the new rules of 0.5.0.

**How it showed.** A stream was at its queue limit, or had filled its memory, and a quick rank had released the whole backlog. The next step declared one more rank. Every rank then released every step, yet none was freed, and the model waited for ever. No release had this.

**Cause.** After [growth](growth_erases_releases.md), a rank's earlier releases counted only once it released another step. Its only other step waited for their room.

**Fix.** They also count if the rank waits for a step once all other ranks have finished. Its gateway tells the ledger so, also for `any_of`.

Counting any wait was weighed. But a job is usually replaced because its stream is full, and its quick ranks wait until they are killed. They would release the backlog for their successors.

**Cost.** The backlog stays while that rank makes no call, since it may have a successor that is slow to start. The first test's rank made none, and now asks for its next step.

**Tests.** `test_grown_group_deadlocks_full_stream` and `test_a_replaced_rank_that_had_waited_releases_nothing_for_its_successor`.
