# last_step_is_skipped_in_vain

**Found by** a model, testing the fixes of workers and readers.

**How it showed.** A put that lacked 10 MiB, and failed anyway, made a monitor with `max_lag` skip the last step of another, closed stream. That step
had 8 bytes. The skip is listed.

**Cause.** [The fix for finished members](monitors_of_finished_members_stop_the_next.md) takes such steps one after another, and never asks whether
they are enough.

**Fix.** **Open.** The rule that its finder proposes: last steps give way only if together they hold what the put lacks. It was found too late to try.
The earlier fix stays, since its bug stopped the model.

**Test.** `test_last_step_is_skipped_in_vain`, which is expected to fail.

**Cost.** None.
