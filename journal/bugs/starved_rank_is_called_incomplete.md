# starved_rank_is_called_incomplete

**Open in part.** **Found by** a model, testing writers.

**How it showed.** Readers got `incomplete` for a rank whose non-blocking put was under way on a crowded core.

**Cause.** While the client's loop was held up, a spare thread renewed the lease, and those renewals passed for word that the rank was not putting.

**Fix.** Such a renewal is marked as bare. A rank's time is judged only up to its last full one, while its lease holds.

**Cost.** Programs must be linked again. A rank that cannot even send spare renewals for 2 s is still taken for dead, so the test still fails in some runs.

**Can it be fixed?** A review held that it cannot, since a rank that sends nothing looks dead. A second model, which wrote none of this, disagrees for the test's case.
It ran the test's load six times for 40 s, beside a process that had the rank's core and priority, and woke every 250 ms. Three runs gave `incomplete`, but that process never
went a second without waking. So the rank could have been heard. One of its threads used 100 to 131 ms, three quarters of its share, and a thread that works waits far longer
for its next turn than one that sleeps. By `Driver::KeepLeases`, the keeper takes over a starved thread's work, and nothing else sends spare renewals.

A thread that only renews should end this case. That was not built. The review does hold for a process that is stopped, swapped out or throttled as a whole.

**Tests.** `test_starved_rank_is_called_incomplete`.
