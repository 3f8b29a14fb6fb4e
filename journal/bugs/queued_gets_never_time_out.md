# queued_gets_never_time_out

**Found by** a model, testing the fix of [crowded_host_chokes_its_link](crowded_host_chokes_its_link.md).

**How it showed.** With two nodes silent, not one of a client's 600 gets with the default timeout ended in 200 s.

**Cause.** Waiting for a seat counted as moving, as waiting behind others' claims always had. A get that failed joined
the end of the queue, where its timeout was renewed all the time.

**Fix.** Once a transfer has failed to reach its nodes, waiting no longer counts for those of its kind in that client,
until one of them succeeds or none has failed for 20 s. Puts go by the same rule. Counting only the client's own bytes
would end calls that wait behind another process's long transfer.

**Test.** `test_queued_gets_never_time_out`. Puts have none of their own.

**Cost.** A sound call times out in the queue if, for a whole minute, its client's other transfers keep failing and none
succeeds. A client does not see its neighbours' failures, so one that waits behind those can still overrun its minute.
Of the 600 gets, over 500 now end after 68 s. The last ends after about 150 s, since a get that has its turn receives
bytes from the sound nodes.
