# fortran_wait_forgets_failure

**Found by** a model, testing the clients.

**How it showed.** `request%wait` gave a retryable error, and the program repeated it, as it may any call. The repeat gave `sluice_ok`,
though the put was never saved, or the get never filled.

**Cause.** `wait` freed the call whatever its result, and a request with no call succeeds at once.

**Fix.** A request keeps how its last call ended, and gives that again until it is started anew. After `cancel` it gives `sluice_cancelled`.

**Test.** `test_fortran_wait_forgets_failure`.

**Cost.** A loop that repeats only `wait` after a retryable error now never ends, where it used to go on without the step. The same is true
in C.
