# pressure_ends_wait_for_mount

**Open.**

**Found by** a model, fixing [kept_step_awaits_no_mount](kept_step_awaits_no_mount.md), of which it is the rest.

**How it shows.** Nodes start before their flash is mounted, and it holds only a released step that is kept for observers. If puts or a drain then need flash, the nodes stop
waiting, and that step gives `data_lost`. A restart after the mount brings it back.

**Cause.** Flash that is not mounted looks like flash that was purged, and a kept step may never be freed.

**What was tried.** The first fix let a drain wait for the mount too. After a real purge, that drain never ended.

**Test.** `test_pressure_ends_wait_for_mount` in tests/bugs/deleting, which is expected to fail.
