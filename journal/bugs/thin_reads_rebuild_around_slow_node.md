# thin_reads_rebuild_around_slow_node

**Found by** a model, repeating a test with every thread paused now and then.

**How it showed.** 1,024 readers of thin columns behind 100 Mbit/s received 504 MiB in 40 s for a step of 25 MiB, and
had not finished. That was one of four runs with pauses, and none of six without.

**Cause.** By the logs and the code: some node was nearly always shunned. A read from such a node becomes a rebuild of
its whole hull from eight others, which here costs about a thousand times its bytes.

**Fix.** **Still open.** Not tried: let `GetTransfer` wait for a node that is only slow, where the rebuild would cost
far more than the read.

**Test.** `test_thin_reads_rebuild_around_slow_node`, which is expected to fail.

**Cost.** None yet.
