# late_ranks_tiny_puts_get_too_large

**Found by** a model, reviewing the limits.

**How it showed.** A late rank made undeclared puts of 4 KiB, while the other had filled 135 MiB with later steps. Its put got the final `too_large`,
though an empty cluster holds the step.

**Cause.** Nothing frees those steps by itself, so `CheckStillFits` called the step hopeless. But an abort or a new node makes the room.

**Fix.** The put gets `backpressure` at once, which says so. It is `too_large` only if the stream's later steps hold nothing. No release or spill
could help, since steps that those can free were never counted against it.

**Test.** `test_late_ranks_tiny_puts_go_on_once_later_steps_are_aborted`. Two tests that demanded `too_large` now demand `backpressure`, with the same
advice.

**Cost.** A program that repeats every retryable error now repeats this one until someone acts. Such puts still need `puts_per_rank` to finish with no
help.
