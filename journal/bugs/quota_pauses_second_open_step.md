# quota_pauses_second_open_step

**Found by** a model, reviewing the unreleased fix of [steps_declared_ahead_pass_quota](steps_declared_ahead_pass_quota.md).

**How it showed.** A rank put pieces to two steps by turns, under a quota that nearly or just held both. The second step's put waited.
On five real nodes, with pieces of 160 bytes to 100 KiB and caps from 0.8 to 1.2 times twice the steps' bytes, 0.5.0 finished 38 of 64 such programs. With that fix 18 did, where a put could wait 0.4 s.
Some of the other 20 had never passed their cap: with four puts of 100 KiB a step, they took 0.93 and 0.97 of it.
Two were run again with the default timeouts. One of those went on after the fill timeout's 30 s, and one with puts of 160 bytes got `backpressure` after 60 s.

A search on the ledger then ran 10,000 programs with and without the fix. They had one to three streams under a shared cap, ranks far apart, five orders of puts, readers that hold or join steps, flash, a death or a rewind.

| Which later steps give their room back | Finished without the fix, and now stall | Of those, had kept to their cap | Pass their cap |
|---|--:|--:|--:|
| None: 6,898 finish | | | 1,260 |
| All that would yield to a needed step | 69 | 14 | 357 |
| Only those with no put, once a step has more puts than ranks | 21 | 1 | 612 |
| Only those with no put that lie beyond the window | 11 | 1 | 736 |

With the default fill timeout and two minutes' patience, 64 of the 69 still stood, as did all of the 21 and the 11. The search draws tight caps on purpose, so these are not rates to expect.

**Cause.** The ledger cannot tell a later step that may wait from one that its rank must put before it finishes the earlier one. And an outgrown step's promise includes a forecast, so the cap counted as passed when it would have held.

**Fix.** The earlier fix was taken back. A stream that passes its cap a little is better than a model that stops.

**Test.** `test_quota_pauses_second_open_step`.
