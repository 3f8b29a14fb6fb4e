# k31_dormant_stream_never_ends

**Found by** a model, testing known hangs.

**How it showed.** Rank 0 closed and rank 1 detached. The stream went dormant, rank 1's successor opened and closed, and readers never got the end.

**Cause.** Dormancy dropped every lease, and with it which ranks had closed.

**Fix.** A dormant stream keeps its closed, detached and missed ranks as intervals. See [what a stream keeps](../what-a-stream-keeps.md).

**Test.** `Dormancy.KeepsTheClosesThatHaveCome`.

**Cost.** About 10 bytes in a dormant record, which streams that ended alike still share.
