# crowded_host_chokes_its_link

**Found by** a model, running the benchmark at full size.

**How it showed.** 1,024 readers on one host, behind 100 Mbit/s, received 510 MiB in 40 s for a step of 25 MiB, and did
not finish.

**Cause.** A host's queue has 512 seats, and a transfer that found none free was not held back at all. The overflow made
nodes seem silent, and reads became rebuilds.

**Fix.** Such a transfer waits for a seat. A client takes one only while more are free than it holds, so one with
thousands of transfers cannot shut its neighbours out. More seats would only have moved the edge, and each costs every
transfer time.

**Test.** `Flow.RanksThatFindNoSeatWaitTheirTurn` and `Flow.AClientWithMorePutsThanSeatsLeavesSomeToItsNeighbour`.
`test_crowded_host_chokes_its_link` now takes 7 s. It runs alone, since a slow node sets off
[another bug](thin_reads_rebuild_around_slow_node.md).

**Cost.** Waiting clients at first looked for a seat every 25 ms, which [slowed a crowded host](../crowds-at-the-board.md). They are now called.
