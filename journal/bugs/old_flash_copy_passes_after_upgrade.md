# old_flash_copy_passes_after_upgrade

**Found by** a model, testing the fixes to recovery.

**How it showed.** At the first start after an upgrade, an old copy of the flash beneath a late mount was taken for the true one, and steps gave
`data_lost` until the mount came.

**Cause.** Release 0.4.0 counted no starts, so 0 was compared with 0. A cleared state folder began at 0 too.

**Fix.** Without a count, a folder beneath an absent device is not trusted. A node with no record asks its note, and counts on from its flash folder's
number.

**Test.** `test_old_flash_copy_passes_after_upgrade`.

**Cost.** Flash that was moved off its device just before the upgrade, to the same path, needs one start with `--discard`.
