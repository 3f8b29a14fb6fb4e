# k11_aborted_said_released

**Found by** a model, testing the known issues.

**How it showed.** After 4,200 aborts, a repeat of an aborted put succeeded, and an open said that the step had been released.

**Cause.** An abort that had left the bounded list read as a release.

**Fix.** A stream keeps the step below which it has forgotten how steps ended. Freed numbers below it get `too_large`, with a message that
says so, and no repeat of a put is acknowledged there.

**Test.** `Forgetting.AnAbortNeitherAcknowledgesItsPutAgainNorCallsTheStepReleased`.

**Cost.** Steps that really were released get `too_large` too, once they are below that number.
