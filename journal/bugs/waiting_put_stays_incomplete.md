# waiting_put_stays_incomplete

**Found by** a model, testing the ledger's rules.

**How it showed.** A rank was killed and restarted while its step waited for room. The step stayed `incomplete`, blaming the live rank.

**Cause.** Only a declaration or a commit cleared that state, and a put that waits for room sent neither.

**Fix.** A lost rank's return restarts the steps that lack it, unless they lack another lost rank. A waiting put also wakes its step, on the
same condition, so nothing flaps.

**Test.** The scenario `a_rank_that_returns_is_waited_for_again`, and `Ranks.ThatReturnToWaitForRoomAreNotLate`.

**Cost.** None.
