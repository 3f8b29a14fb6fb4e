# retry_leaves_corrected_put_cancelled

**Found by** a model, testing the clients.

**How it showed.** `retry` gave a wrong put's error, and the corrected put then got `cancelled`. No release had this.

**Cause.** Only `Wait` noted that the error had been seen.

**Fix.** `Retry` does too.

**Cost.** None.

**Tests.** `test_retry_leaves_corrected_put_cancelled`.
