# timed_out_next_lets_old_release_through

**Found by** a model, testing the ledger's rules.

**How it showed.** After a rewind, a `sluice next` timed out on a declared step. An old job's `release` then freed the new step of that
number, unread.

**Cause.** The gateway pins a step ahead of its last seal, and a pin counted as having read in the new attempt.

**Fix.** Only the new command `Delivered`, or a release, counts. The client sends it once it has the step, or `incomplete` for it. See [late
commands](../late-commands.md).

**Test.** `Steps.ANextThatTimesOutLetsNoOldReleaseThrough` and
`News.KeepsABlindReleaseFromTheNewAttemptThoughAnOpenThatFailedHasPinnedAStep`.

**Cost.** One more ledger entry for a consumer's first open after a rewind.
