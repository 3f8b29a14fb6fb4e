# displaced_writer_dies_unreported

**Found by** a model, testing the fix of [displaced_writer_never_ends_stream](displaced_writer_never_ends_stream.md).

**How it showed.** `sluice put` borrowed a running model's rank, and the model died before its next put. Readers got `not_yet` for ever. They did so too if the model closed while the
rank was borrowed.

**Cause.** The borrower's detach forgot every earlier writer of the rank, with a close that one had made meanwhile.

**Fix.** A detach keeps the earlier writers of other clients that are neither ended nor lost. The leader gives the rank back to one whose renewal it hears later than any could have been on
its way, and [passes over](paused_displaced_writer_forgotten.md) one whose lease lapses. So a writer that died before its successor opened is still not reported again. A close that came while the rank was borrowed counts at the
detach, unless a step was declared in between.

My first version kept one time of such a close for the whole stream. A model, testing it, made one rank's late close revive another's stale one, which ended the stream falsely. It is now a set of ranks.

Telling the displaced client, so that it claims the rank itself, was the other option. It needs a new message, and polling for as long as borrowers follow each other.

**Test.** `OneRank.IsWatchedAgainIfADisplacedWriterOutlivesTheOthers` and `IsClosedByAWriterThatClosedWhileAnotherHadIt`, with five more beside them.

**Cost.** A writer that dies within about 2 s of the detach passes for one that had died before. One that was replaced while it hung is reported lost when it is killed, if no
other has the rank then.
