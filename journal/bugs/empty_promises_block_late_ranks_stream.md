# empty_promises_block_late_ranks_stream

**Found by** a model, testing room.

**How it showed.** One of eight ranks put its part of every hourly step that it could. The late rank had to put a grid of 64 MiB to another stream first, and waited for ever in a cluster that was nine tenths empty.

**Cause.** A stream's oldest step could take room back only from steps with no put. A single put made a whole promise untouchable.

**Fix.** A needed step takes the unfilled promises of steps beyond their streams' floors. Those keep their puts, and wait in line for the rest. See [the design](../needed-steps.md).

**Test.** `test_empty_promises_block_late_ranks_stream` in tests/bugs/room, and `RankAhead.*`.

**Cost.** A rank that runs ahead can be paused. A single thread that writes many steps rank by rank can then stall until the other stream's step is released and its window ends.
