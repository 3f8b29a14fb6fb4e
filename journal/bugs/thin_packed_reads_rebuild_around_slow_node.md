# thin_packed_reads_rebuild_around_slow_node

**Found by** a model, fixing [thin_reads_rebuild_around_slow_node](thin_reads_rebuild_around_slow_node.md).

**How it showed.** With nodes that pause in turn, 1,024 readers of thin columns behind 100 Mbit/s received 414 MiB for a step of 25 MiB.

**Cause.** Parity covers the packed bytes, and only a whole fragment can be unpacked. So a thin read from a shunned node fetches eight whole fragments.

**Fix.** **Still open.** Not tried: let a stand-in rebuild the fragment once, keep it, and gather from it for all readers.

**Test.** `test_thin_packed_reads_rebuild_around_slow_node`, which is expected to fail.

**Cost.** None yet.
