# paused_writer_passes_for_dead

**Found by** a model, fixing [stale_close_ends_live_stream](stale_close_ends_live_stream.md), of which it is the rest.

**How it shows.** A writer is silent for 2 s just as another that has borrowed its rank detaches. The close of a still older writer of that rank then ends the stream under it.

**Cause.** An earlier writer's close counts once no later one is running, and a paused writer looks like one that was killed. Waiting for it without end would lose the close
whenever it really was killed. Waiting for the whole fill timeout would make the case rarer, and was not tried.

**Fix.** [Each open fences the rank's earlier writers](../one-owner-and-one-run.md), and `sluice put` takes no rank. No rank is handed back, so nothing has to tell a pause from a death.

**Test.** `test_paused_writer_passes_for_dead` in tests/bugs/streams: with no third writer, with `sluice put`, and with one that opens and detaches.
