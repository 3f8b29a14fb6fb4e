# waiting_stream_stops_others

**Found by** a model, looking for costs that grow faster than the work.

**How it showed.** Beside a stopped reader's backlog, a new stream waited for room. A healthy stream, whose reader kept each step until it had the next, fell from 96 steps in 10 s to none.

**Cause.** While any stream's oldest step waited, no later step was offered room. And the newcomer's claim counted against all others, though it could not be met.

**Fix.** A step in its stream's granted window is admitted whatever else waits. A window that is not yet granted holds up backlogs alone. See [windows](../windows.md).

**Tests.** `test_waiting_stream_stops_others`, and `Window.OutlastsAStoppedReaderAndANewcomerOfAnySize`.

With the cliff's own load, on ten nodes of 256 MiB, the healthy stream made 89 steps in 10 s beside the backlog, and 90 once the newcomer waited. That is one run, on a busy machine.
