# displaced_writer_never_ends_stream

**Found by** a model, testing the fixes of streams.

**How it showed.** `sluice put` borrowed a running model's rank for one step. The model went on putting, but neither its close nor its death reached the readers.

**Cause.** An open took the rank for good, and the ledger ignored the earlier writer from then on.

**Fix.** A put takes back a rank whose writer has ended or is lost, and a close one whose writer has detached. Handing the rank back at the detach was rejected: the earlier writer is usually
a dead one, which would then be reported again.

**Test.** `OneRank`, in `shared_ranks_test.cpp`, and `Writers.TakeARankBackOnlyFromOneThatNobodyWatches`.

**Cost.** One more command in such a put or close. Until then the rank counts as detached, so a death in between was [not reported](displaced_writer_dies_unreported.md).
