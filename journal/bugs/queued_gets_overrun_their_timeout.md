# queued_gets_overrun_their_timeout

**Found by** a model, measuring the fix of [queued_gets_never_time_out](queued_gets_never_time_out.md).

**How it showed.** With more nodes silent than the parity covers, the last of a client's 600 gets ended after about 150 s, where the default timeout
is a minute.

**Cause.** A get that has its turn receives bytes from the sound nodes, which counts as moving. And a client does not see that its neighbours'
transfers fail.

**Fix.** A get that fails to reach its nodes takes back what it had moved, unless it ran for over 20 s. To count only bytes that no earlier try had
received was not built: a long get that failed near its end would then time out while its second try was moving.

A client also learns of its neighbours' failures, from one word for each kind of traffic on the host's board. Any success clears it.

**Test.** `Flow.AWaitBehindNeighboursThatFailIsNoProgress`, and `test_queued_gets_overrun_their_timeout`. All 600 gets now end within its 90 s.

**Cost.** After such a failure, a get has up to 20 s less of its minute left for the next try to move. A sound call times out in the queue if, for a whole minute, others on its host keep failing and none succeeds.
