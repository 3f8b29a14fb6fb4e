# voter_stuck_after_pause

**Found by** a model, testing the ledger.

**How it showed.** A follower of a busy ledger was paused for a second, and then took no entries for 30 s, under `protected`. When another
voter died, every call hung.

**Cause.** libraft sends no entries to a follower for which it has asked for a snapshot, until that is confirmed or its timeout of 30 s has
passed. Sluice may leave such a snapshot unsent, or drop it. And `protected` never asked whether a voter's log kept up.

**Fix.** That timeout is now the time that a snapshot of the present size may take, from 300 ms. This covers a snapshot that is lost on the
way as well, which ending the wait only for unsent ones would not. A voter whose log has been behind its replica for 1 s counts as none.

**Tests.** `Absence.OfAVoterThroughCompactionsDoesNotKeepItFromTheLog` and `OfEntriesFromItsLogShowsInAVoterThatIsFedByOthers`.

**Cost.** On a link slower than 20 MB/s, a large snapshot may be sent twice.
