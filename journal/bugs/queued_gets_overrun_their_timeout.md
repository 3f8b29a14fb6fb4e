# queued_gets_overrun_their_timeout

**Found by** a model, measuring the fix of [queued_gets_never_time_out](queued_gets_never_time_out.md).

**How it showed.** With more nodes silent than the parity covers, the last of a client's 600 gets ended after about 150 s, where the default timeout
is a minute.

**Cause.** A get that has its turn receives bytes from the sound nodes, which counts as moving. And a client does not see that its neighbours'
transfers fail.

**Fix.** **Still open.** A timeout that the caller gives does hold. Not tried: count only bytes that an earlier try of the call had not received.

**Test.** `test_queued_gets_overrun_their_timeout`, which is expected to fail.

**Cost.** None yet.
