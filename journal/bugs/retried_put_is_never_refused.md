# retried_put_is_never_refused

**Found by** a model, testing runs' names before 0.6.0.

**How it showed.** A new run skipped a part of another's unfinished step. Its other rank got `not_yet` at every try, and never `conflict`. Its tries
counted as signs of life, so readers got `not_yet` too. With the default timeout, any fill timeout over a minute did that.

**Cause.** There were two. The gateway began [the wait for a repeat](../named-writers.md) anew with each call. And it left a put that repeats a box to the
ledger, which has no clock, although that put might also seal. `sluice put` of a file seals so.

**Fix.** The gateway keeps each put's time from one call to the next, for a minute. A put says whether it seals, and then waits in the gateway.
Making every repeat wait there would have refused a script that repeats its ranks in turn.

**Cost.** The time starts again at another gateway, and after a pause of over a minute between tries.

**Tests.** `test_retried_put_is_never_refused` and `test_repeat_that_seals_is_never_refused`.
