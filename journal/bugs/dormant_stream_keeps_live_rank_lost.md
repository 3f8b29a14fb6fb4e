# dormant_stream_keeps_live_rank_lost

**Found by** a model, testing the ledger's rules.

**How it showed.** A job was paused past its leases while its stream went dormant. Afterwards readers were told that its live rank 0 was lost, and were not told when rank 1 was killed.

**Cause.** Dormancy dropped the leases of lost writers, apart from one that the leader never looked at. Nothing gave a writer its lease again.

**Fix.** A client that has been out of touch for about a lease claims its ranks again, and so does a put whose rank nobody watches. The dormant record keeps all missed ranks, so
the return of one does not hide the death of another. See [what a stream keeps](../what-a-stream-keeps.md).

**Test.** `Dormancy.LetsPausedRanksReturnAndStillMissesTheOthers`.

**Cost.** One command for each writer after such a silence.
