# k06_two_old_logs_silent_loss

**Found by** a model, testing the known ways to lose data.

**How it showed.** Of five voters, two missed a put, two came back from older copies of their folders, and the fifth returned a little later.
It found its ledger to differ, and reloaded it. The consumer got steps 0 and 2 and a clean end.

**Cause.** A client that had seen a later state told the ledger so, but a node did not.

**Fix.** A node notes its landmark when it starts or loses touch, and attests it when it next hears of a leader. A ledger that never got
there puts every stream in doubt. This also ends the silence in [newer_voter_ignored](newer_voter_ignored.md).

**Test.** `WitnessesTest.AVoterThatReturnsLastTellsOthersThatWerePutBack`.

**Cost.** One small command for each node that starts or returns.
