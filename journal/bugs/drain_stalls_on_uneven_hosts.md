# drain_stalls_on_uneven_hosts

**Found by** a model, testing the core.

**How it showed.** On hosts of 2, 2, 1 and 1 nodes, the drain of a lone node was accepted and never ended. The other lone node's
flash was full, and the rest had room.

**Cause.** The guard added up the flash of all hosts, though a stripe may leave a fragment only one.

**Fix.** It also adds up, for each host, the fragments that can go nowhere else.

**Test.** `test_drain_stalls_on_uneven_hosts`.

**Cost.** It looks at 200,000 stripes at most, so behind a longer backlog such a drain can still begin and wait.
