# k11_unused_number_said_freed

**Found by** a model, testing the known issues.

**How it showed.** After 4,200 steps numbered 0, 10, 20, a put of step 5 got `already_freed`.

**Cause.** The oldest gaps are merged into the freed steps.

**Fix.** A stream keeps the step below which it has forgotten how steps ended. Freed numbers below it get `too_large`, with a message that
says so, and no repeat of a put is acknowledged there.

**Test.** `Forgetting.AGapDoesNotCallItsNumbersReleased`.

**Cost.** As for [aborts](k11_aborted_said_released.md).
