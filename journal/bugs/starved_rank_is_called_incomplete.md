# starved_rank_is_called_incomplete

**Open for a rank that has no neighbour.** **Found by** a model, testing writers.

**How it showed.** Readers got `incomplete` for a rank whose non-blocking put was under way on a crowded core.

**Cause.** While the client's loop was held up, a spare thread renewed the lease, and those renewals passed for word that the rank was not putting.

**Fix.** Such a renewal is marked as bare. A rank's time is judged only up to its last full one, while its lease holds.

**Cost.** Programs must be linked again. A rank that could not even send spare renewals for 2 s was still taken for dead. The next paragraphs are what was tried for that, and the last fix follows them.

**Can it be fixed?** A review held that it cannot, since a rank that sends nothing looks dead. A second model, which wrote none of this, disagrees for the test's case.
It ran the test's load six times for 40 s, beside a process that had the rank's core and priority, and woke every 250 ms. Three runs gave `incomplete`, but that process never
went a second without waking. So the rank could have been heard. One of its threads used 100 to 131 ms, three quarters of its share, and a thread that works waits far longer
for its next turn than one that sleeps. By `Driver::KeepLeases`, the keeper takes over a starved thread's work, and nothing else sends spare renewals.

**A thread that only renews** was then built, and [taken out again](../alternatives/spare-renewals-thread.patch). It helps, and does not end the bug. It also covers a keeper that is itself held in a turn, which nothing else does.
The test passed 6 runs of 6 on the old code, so the trial was harsher: four of its ranks on one core, at nice 9, for 40 s, beside busy loops. The machine was overloaded too.
These are the ranks that were called late, in one run with 32 loops, two with 64 and one with 128:

| Design | 32 loops, of 4 | 64, of 8 | 128, of 4 |
|---|---|---|---|
| **The keeper renews.** Two rounds | 0 and 1 | 6 and 8 | 4 and 4 |
| A thread of its own | 1 | 2 | 3 |
| That, and it goes on until the loop has had three answers | 0 | 2 | 3 |
| Both, and it calls one voter at a time | 0 | 6 | 1 |

The last two are [kept as a patch](../alternatives/spare-renewals-variants.patch) on top of that one. So few runs cannot tell them from the second.

The guess was that a thread which only renews never waits for the core. But a renewal dials each voter and shakes hands. In the third row the thread used 28 to 50 ms in a run, where a thread's whole share beside 128 loops is about 43 ms.
It waited for the core for 8, 20 to 26 and 34 s. Calling one voter cut that time to 18 to 29 ms, and did not end the reports. Ranks were often called late in the same second, which was not explained.
A connection that stays open would be cheaper still, but a voter has places for only some thousands of clients.

**Why not.** It is one more thread in each client, which wakes four times a second, and a client then had six where five are promised (`test_more_threads_than_promised`). That is too much for half a fix. The review holds for a process that is stopped, swapped out or throttled as a whole.

**A third check,** by a model that wrote none of this. The only evidence that a starved rank leaves is its host's kernel, which keeps its connections alive. A stopped or frozen rank leaves the same,
and the fifth promise demands a report of that one. So waiting on it would turn a false report into a hang. To see what the report costs, a rank was stopped between two puts of a step
until its reader got `incomplete`, three times. Each time the rank woke and finished, the same reader then got the step whole, and the stream ended cleanly. Nothing is lost unless the reader gives the step up.

**The second fix.** That check was wrong about the evidence. The kernel also says whether a thread is runnable, which none of a stopped or frozen process is. So another client of the host [sends the renewals](../starved-hosts.md#leases).
The test passed three runs of three, on a busy machine. It stays marked, since its one neighbour is its reader, which has to get a core too.

**Tests.** `HeldThread`, `HostVoice.RanksThatOnlyWaitForACoreAreNotBlamedUntilTheyStop`, and `test_starved_rank_is_called_incomplete`, which may fail.
