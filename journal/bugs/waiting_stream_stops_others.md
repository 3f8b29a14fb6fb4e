# waiting_stream_stops_others

**Open.**

**Found by** a model, looking for costs that grow faster than the work.

**How it shows.** Beside a stopped reader's backlog, a new stream waits for room. A healthy stream, whose reader keeps each step until it has the next, falls from 96 steps in 10 s to none.

**Cause.** While any stream's oldest step waits, no later step is offered room. And the newcomer's claim counts against all others, though it cannot be met.

**What would fix it.** [A window for each stream](../windows.md), which is built and not yet applied.

**Test.** `test_waiting_stream_stops_others` in tests/bugs/room, which is expected to fail.
