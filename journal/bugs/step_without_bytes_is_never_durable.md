# step_without_bytes_is_never_durable

**Found by** a model, following up other testers' suspicions.

**How it showed.** A step that was all holes never became durable, so a reboot lost it from the middle of a backlog on flash.

**Cause.** The spill policy passed over a step that stored no bytes, and a salvage keeps only steps that were sent to flash.

**Fix.** Such a step is sent with its neighbours.

**Test.** `test_step_without_bytes_is_never_durable`.

**Cost.** Its release waits for the disks, as theirs does.
