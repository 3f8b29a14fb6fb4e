# repeated_put_acknowledged_but_dropped

**Found by** two models, one testing the store and one reproducing suspected losses. Also `k02_repeat_acknowledged_but_lost`.

**How it showed.** Two of six hosts rebooted under a half-filled step. The job was run again, its repeated put exited with 0, and
the get gave `data_lost`.

**Cause.** A commit with the digest of an earlier one was taken for a repeat and acknowledged, whatever had become of the earlier
one's fragments.

**Fix.** A repeat into a lost step fails with `data_lost`, and says to rewind. While more of the first put's nodes are dead,
recovering or lacking fragments than the parity covers, it fails with the retryable `unavailable`. Letting the repeat mend the
step was not tried: a repeat sends no bytes, so that it needs no room.

**Tests.** `ProtectedTest.ARepeatOfAPutThatIsLostIsNotAcknowledged` and `ARepeatOfAPutThatIsOutOfReachWaitsForItsNodes`.

**Cost.** The ledger does not know which puts of a lost step are gone, so a repeat of an intact one fails too. A repeat walks its
placement once.
