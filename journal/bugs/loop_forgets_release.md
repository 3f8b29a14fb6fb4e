# loop_forgets_release

**Found by** a model, testing the connectors.

**How it showed.** The loop's own release timed out during an outage. The repeated loop neither released that step nor yielded it again, so
with `queue_limit=1` model and analysis waited for each other for ever.

**Cause.** The owed release lived only in the generator, which the exception ended. A `with` block had the same fault.

**Fix.** The reader keeps what a loop or block owes, and repeats it before its next open. An error that is not retryable ends the debt.
Since 0.4.0 a loop releases nothing, and the reader does the same for the program's own release.

**Test.** `test_loop_forgets_release`.

**Cost.** None.
