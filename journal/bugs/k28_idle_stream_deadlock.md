# A backlog took the room of a stream that a reader waited for

**Found by:** a model, reading the code, and reproduced by another.

**How it showed:** A reader waited in `Next` on a stream whose script paused for 33 s, or had put nothing yet. Another stream ran ahead, and the
awaited put got `backpressure` for good.

**Cause:** Only steps and writers made a claim. The ledger never heard of a reader that had no step to pin.

**Fix:** A gateway tells the ledger every 10 s that a reader waits for a stream with no step and no writer. That renews an idle stream's claim, or
brings a lapsed one back. A stream of unknown size is left one of the backlog's steps, if memory holds that beside a step of each stream. The guess
holds up no step that follows open ones, nor the second of two that are being written.

The name is kept in a short list, not as a stream, so that a reader alone creates no record that a salvage or an import would have to judge.

**Test:** The scenario `a_waiting_reader_keeps_its_streams_room.txt`, and `test_k28_idle_stream_deadlock` in `tests/bugs/room/test_kept_room.py`.

**Cost:** While a reader waits for such a stream, and for 30 s after, other backlogs in memory are a step shorter. Each gateway adds an entry to the
log every 10 s for each such stream.
