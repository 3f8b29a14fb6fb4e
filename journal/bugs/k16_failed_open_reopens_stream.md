# k16_failed_open_reopens_stream

**Found by** a model, testing the stated limits.

**How it showed.** Opens of closed streams failed while the nodes stalled, and their process exited. Readers then got `producer_lost` in place of the end.

**Cause.** Only the client withdrew a failed open.

**Fix.** An open of a closed stream is tentative until its client confirms it, and the leader withdraws one that stays silent for 2 s. The call waits up to 1 s for its confirmation, but
succeeds without it, so a failed open has never sent one. If the confirmation is refused, the call opens again. Taking a renewal for the confirmation would not do, since the
pings of a process that has exited wait in a stalled node's socket too.

**Test.** `OpensOfAClosedStream`, in `failed_opens_test.cpp`.

**Cost.** One more round for an open of a closed stream. A process that is cut off between its open and the confirmation, and dies before it is heard again, counts as never having opened.
