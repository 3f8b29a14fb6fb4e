# stepless_stream_forgets_its_ranks

**Found by** a model, following up a report of `not_yet` in place of the end. It played 500 random sequences of opens, puts, closes, detaches and deaths in the simulator, each with and without
dormancy, and four gave different answers.

**How it showed.** Some ranks of a stream had closed or detached before its first step, and it went dormant. Its readers then got the end too soon, or never.

**Cause.** Dormancy moves the leases to a shorter record. A stream with no lease and no step then counted as unused, and was dropped with that record.

**Fix.** A stream is unused only if that record is empty too.

**Test.** `Dormancy.KeepsTheRanksOfAStreamThatHasHadNoStep`.

**Cost.** Such a stream takes a dormant record.
