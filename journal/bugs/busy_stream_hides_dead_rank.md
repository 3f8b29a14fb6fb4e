# busy_stream_hides_dead_rank

**Found by** a model, testing writers.

**How it showed.** One client wrote two streams, and the thread of one died. Puts to the other took a sixth of the time. The first stream's reader still waited after ten fill timeouts.

**Cause.** After any put of 100 ms, the client reported all its writers as putting, and the leader started their whole timeouts again.

**Fix.** The client says for how long it was held up, and the step's clocks stand still for only that time. [The design](../fill-clocks.md#a-clock-for-each-rank) has the other options.

**Cost.** One more field in a ping. A rank no longer has a whole timeout after such a put, but only what it had left. Programs must be linked again to gain the fix. A client that is in long puts all the time still hides a stopped thread.

**Tests.** `test_busy_stream_hides_dead_rank` and `Ranks.ThatAreHeldUpNowAndThenAreLateByTheirFreeTime`.
