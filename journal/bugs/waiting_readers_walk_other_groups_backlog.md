# waiting_readers_walk_other_groups_backlog

**Found by** a model, testing the limits. 0.5.0 has it too.

**How it showed.** One group was 10,000 small steps behind, and another, of 512 ranks, kept up. A step cost the nodes 42
times as much as without the backlog. With 20,000 steps and 1,024 readers, another stream's put took 53 s.

**Cause.** `NextToRead` walked the live steps from the oldest, for each waiting reader at each change to the stream. So
did the start of a new reader, on every node.

**Fix.** Each stream indexes the steps that each group has yet to release, and notes where a rank that is far ahead of its
group stands. See [the design](../work-at-the-limits.md#finding-the-next-step).

**Test.** tests/bugs/limits/test_waiting_readers_walk_other_groups_backlog.py, and `WorkOfCalls` in tests/unit/node.

**Cost.** 320 bytes of the ledger for each group of a stream that has steps.
