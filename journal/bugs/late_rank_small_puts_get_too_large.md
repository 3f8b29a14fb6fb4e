# late_rank_small_puts_get_too_large

**Found by** a model, testing room.

**How it showed.** A late rank put its part in pieces of 100 KiB, after the others had filled memory with later steps, and got the final `too_large`. 0.3.0 had finished that step.

**Cause.** Such puts are mirrored, and so take twice their size where 1.14 times was reserved. 0.3.0 held the early ranks for that. The hold was removed with its two tests, because it stalled ranks that take turns.

**Fix.** Nobody is held. Once a step outruns its reservation and memory is short, the grant tells clients to stripe small puts at full width. See [the design](../needed-steps.md).

**Test.** `test_late_rank_small_puts_get_too_large` and `test_unforeseen_small_puts_are_cut_to_fit` in tests/bugs/room. The two deleted tests are back as `Promise.AlsoIfItsPartsOfLaterStepsAreTooSmallToMakeUpForThat` and `Promise.AlsoBehindRanksThatRunSideBySide`. They ask only that the step finishes.

**Cost.** Such a put sends up to nine fragments where it sent two. Puts under 8 KiB are still mirrored, and need `puts_per_rank`. So do all small puts of a program linked with 0.4.0.
