# thin_packed_reads_rebuild_around_slow_node

**Found by** a model, fixing [thin_reads_rebuild_around_slow_node](thin_reads_rebuild_around_slow_node.md).

**How it showed.** With nodes that pause in turn, 1,024 readers of thin columns behind 100 Mbit/s received 414 MiB for a step of 25 MiB.

**Cause.** Parity covers the packed bytes, and only a whole fragment can be unpacked. So a thin read from a shunned node fetches eight whole fragments.

**Fix.** Readers ask another node of the stripe, which all of them choose alike. It rebuilds the fragment once, keeps it while it is in use, and gathers from it.
If it refuses, or takes over half a second, the reader rebuilds for itself as before. [Strips](../strips.md#thin-reads-around-a-slow-node) has the figures.

**Test.** `ThinReadersTest` and `RebuiltCopiesTest`. The first test, on real processes, [depended on time](../strips.md#trying-to-break-it).

**Cost.** Up to 2 MiB of a node's heap. Where the stripe cannot be read at all, a thin get may learn that half a second later.
