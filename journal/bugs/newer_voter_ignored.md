# newer_voter_ignored

**Found by** a model, testing the ledger.

**How it showed.** Four of five nodes were put back from copies. The fifth started later with the newest log, ran, and stayed dead.

**Cause.** A replica took only snapshots with a higher index than its own.

**Fix.** Within one history eras only rise. So a node whose leader is in a later era at a lower index takes that leader's ledger, and drops its
own log. It first waits to see that leader commit, since a deposed one may still send pulses. A node that was salvaged after the copies were
made now puts the streams in doubt too, which it did not.

**Test.** `WitnessesTest.AVoterThatIsFarAheadOfOthersThatWerePutBackRejoinsThem`, and `test_newer_voter_ignored`.

**Cost.** Each pulse carries the era.
