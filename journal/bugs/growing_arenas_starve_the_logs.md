# Growing arenas took the room of the ledger's logs

**Found by:** a model, testing full nodes, before the change was released.

**How it showed:** Three nodes of 1,300 MiB started on a `/dev/shm` of 3,500 MiB, without a word. They took 5,000 steps. Their processes were then
killed and started again, and no step was left.

**Cause:** The check for room, which includes the log's, had relied on earlier nodes having allocated their arenas. Now each passed it, and the arenas
grew to the last byte. A node gives up a log that it cannot write, and the arenas then took that room too.

**Fix:** An arena fills its holes only while half the ledger's memory stays free in its file system. A node that so runs with less says it in its log.
Counting the other arenas' holes at the start would not have covered nodes that start together, or another program.

**Test:** `test_growing_arenas_starve_the_logs` in `tests/bugs/full/test_full_nodes.py`.

**Cost:** The nodes of a host share that one reserve. Another program can still take it.
