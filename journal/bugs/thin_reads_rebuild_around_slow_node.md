# thin_reads_rebuild_around_slow_node

**Found by** a model, repeating a test with every thread paused now and then.

**How it showed.** 1,024 readers of thin columns behind 100 Mbit/s received 504 MiB in 40 s for a step of 25 MiB, and
had not finished. That was one of four runs with pauses, and none of six without.

**Cause.** By the logs and the code: some node was nearly always shunned. A read from such a node becomes a rebuild of
its whole hull from eight others, which here costs about a thousand times its bytes.

**Fix.** Parity works byte by byte, so the rebuild now asks the other nodes for the same thin selection. That is eight times the read's bytes. To wait for the slow node
instead was not built, since every thin read would then wait for a dead one too. Packed values need [a node's help](thin_packed_reads_rebuild_around_slow_node.md).

**Test.** `test_thin_reads_rebuild_around_slow_node`, where the host received 66 to 124 MiB in four runs, and `RawThinReads.AreRebuiltFromAsThinAShareOfTheOthers`.

**Cost.** The other nodes gather, where they had sent whole blocks. A stripe in which a fragment ends within the wanted range is rebuilt as before.
