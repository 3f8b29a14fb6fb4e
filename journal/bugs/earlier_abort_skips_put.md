# earlier_abort_skips_put

**Found by** a model, reading the Python package as a tester of the clients.

**How it showed.** A `start_put` that nobody waited for was aborted, and the next step's `put` raised that `AbortedError` without putting
anything. A handler that goes on to the next step, as the manual advises, left that put out.

**Cause.** Only retryable errors of an earlier put were told apart from the present call's own.

**Fix.** All of them come as the cause of a `CancelledError`, whose advice is to repeat the call. That holds for `close` too: at a block's end
its error cancels the other pending puts. Making the present put first and raising afterwards would leave a `start_put` running with no handle.

**Test.** `test_earlier_abort_skips_put`. `test_a_failed_put_that_nobody_waited_for_is_raised` now looks for its `ConflictError` in the cause.

**Cost.** A program that catches such an error by its class from a later call must look at `__cause__`, or wait for the put.
