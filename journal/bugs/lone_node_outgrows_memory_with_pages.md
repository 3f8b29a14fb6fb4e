# lone_node_outgrows_memory_with_pages

**Found by** a model, testing the nodes' limits.

**How it showed.** On hosts of 12, 12 and 1 nodes of 64 MiB, the lone node took 75 MiB behind a deep backlog.

**Cause.** Each node was charged ten parts in the number of nodes of each catalog. But pages are dealt to failure
domains, so the lone node held all of them.

**Fix.** An edition is charged by the chance of the likeliest node to be drawn, doubled, and at most whole. Charging
each edition's real fullest holder was rejected: a catalog of one page would then cost every node that page, and a
cluster of 128 nodes would hold no deeper a backlog than one of five.

**Test.** `test_lone_node_outgrows_memory_with_pages`.

**Cost.** All nodes lend the same, so on uneven hosts they all pay for the lone node's pages. On 16 hosts of one node
the charge rises from 63% of a catalog to 72%. Editions that 0.4.0 cut keep their old charge until they end.
