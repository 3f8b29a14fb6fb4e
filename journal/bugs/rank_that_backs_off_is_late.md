# rank_that_backs_off_is_late

**Found by** a model, testing the fixes of fill timeouts.

**How it showed.** A rank that slept for 3 s between tries of a refused put was late in another stream.

**Cause.** The pause was credited only at the next try, after the verdict.

**Fix.** Renewals tell of the pause, and the verdict waits up to 10 s for that try. If none comes, the time counts.

**Cost.** A rank that hangs right after a refusal is reported up to 10 s after it, even under a shorter fill timeout.

**Tests.** `test_rank_that_backs_off_is_late`.
