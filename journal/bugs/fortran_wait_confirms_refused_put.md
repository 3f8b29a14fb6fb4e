# fortran_wait_confirms_refused_put

**Found by** a model, testing the clients and connectors.

**How it showed.** `wait` said that a put was saved which `start_put` had refused.

**Cause.** The request kept its last call's outcome.

**Fix.** A refused start becomes the outcome, unless the request is in use.

**Test.** `test_fortran_wait_confirms_refused_put`.

**Cost.** None.
