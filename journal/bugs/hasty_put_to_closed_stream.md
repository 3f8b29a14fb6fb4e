# hasty_put_to_closed_stream

**Found by** a model, testing the fix of [late_declare_reopens_stream](late_declare_reopens_stream.md), which caused it.

**How it showed.** A put with a timeout of 0 got `unavailable` on a healthy cluster, just after another client had closed its stream.

**Cause.** The ledger refuses a declaration from before the close, so that the client looks again. One with no time left did not.

**Fix.** It asks once more, if the refusal has shown it a later entry. The first version also asked again for a put with no declaration, and crashed on that: the simulator found it at seed 164.

**Test.** `OneRank.PutsWithNoTimeToAStreamThatWasJustClosed`.

**Cost.** None.
