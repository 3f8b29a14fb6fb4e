# kept_step_returns_lost

**Found by** a model, following a lead from reading the code.

**How it showed.** A `keep_newest` step on flash was freed by the next declaration, and every host rebooted within a second. It came back as `lost`.

**Cause.** The nodes deleted its files at once, but nothing made that entry due on disk, so the salvage found the step and none of its bytes.

**Fix.** The entry is due on disk, and the nodes keep the step's files until it is there. A reboot before that brings the step back whole, with the later one
undeclared. Making the declaration wait for the disks would have held up puts, and still left a moment between the deletion and the write.

**Test.** `KeptStepsTest`, and `test_kept_step_returns_lost`, which now accepts a step that is back and whole.

**Cost.** Its room on flash is free a few milliseconds later. The files go sooner if flash is blocked, or once the ledger has forgotten the freed step, as after
three more are freed. A reboot before the disks have caught up then still finds it lost.
