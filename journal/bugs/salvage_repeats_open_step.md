# salvage_repeats_open_step

**Found by** a model, testing the core.

**How it showed.** After a reboot, a running reader's `Next` returned a durable step that it still had open. A worker stood by for itself at the
stream's end (`salvaged_worker_waits_for_itself`).

**Cause.** News of a loss made a reader forget all of its open steps, even those that the salvage had kept.

**Fix.** It forgets only those from the first in doubt on, as after a rewind.

**Test.** `test_salvage_repeats_open_step`, and `test_salvaged_worker_waits_for_itself`.

**Cost.** None. It left out [the later steps that a salvage keeps](salvage_forgets_later_open_step.md).
