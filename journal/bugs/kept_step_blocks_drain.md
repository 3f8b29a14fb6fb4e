# kept_step_blocks_drain

Also `purged_kept_step_holds_drain` and `queue_limit_ends_wait_for_mount`.

**Found by** two models, testing the fix of [kept_step_awaits_no_mount](kept_step_awaits_no_mount.md), which caused the first two.

**How it showed.** Hosts rebooted with a step that was kept for observers, and one or all had lost their flash. Those nodes went without flash, also after parity had rebuilt the step,
and a drain never ended. The other way round, a put at its queue limit made nodes give up a folder that was only unmounted.

**Cause.** The wait for a missing folder ended when any put waited, and only then.

**Fix.** A kept step holds the wait only while parity does not cover it. The wait ends for whatever flash could help: a put that waits for memory, a drain, or fragments on their way back to flash.

**Tests.** One of each name.

**Cost.** A drain before the mount made the kept step `data_lost`, as a full memory did. Both [now wait](../folders-and-mounts.md), so a drain after a purge past the parity needs `--discard`.
