# starved_rank_is_called_incomplete

**Open in part.** **Found by** a model, testing writers.

**How it showed.** Readers got `incomplete` for a rank whose non-blocking put was under way on a crowded core.

**Cause.** While the client's loop was held up, a spare thread renewed the lease, and those renewals passed for word that the rank was not putting.

**Fix.** Such a renewal is marked as bare. A rank's time is judged only up to its last full one, while its lease holds.

**Cost.** Programs must be linked again. A rank that cannot even send spare renewals for 2 s is still taken for dead, so the test still fails in some runs.

**Tests.** `test_starved_rank_is_called_incomplete`.
