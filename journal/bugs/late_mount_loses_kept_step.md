# late_mount_loses_kept_step

**Found by** a model, following a lead from the fix of [late_mount_loses_unevicted_steps](late_mount_loses_unevicted_steps.md).

**How it showed.** The only step on flash was released, and kept for observers. The hosts rebooted, and the nodes started before flash was mounted.
The step gave `data_lost`, also after the mount and another restart.

**Cause.** With no step unreleased, each node took a new flash folder. The mount covered that, so the next start took yet another, and never looked for the first.

**Fix.** It looks for the earlier folder before it takes a new one. That was first done only at the start, and failed in 1 of 40 runs, where nodes had waited for the covered folder. Now it looks when that wait ends too.

**Test.** `test_late_mount_loses_kept_step`.

**Cost.** None.

Until that restart the step was still called lost: see [kept_step_awaits_no_mount](kept_step_awaits_no_mount.md).
