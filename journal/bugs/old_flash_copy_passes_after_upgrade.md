# old_flash_copy_passes_after_upgrade

**Found by** a model, testing the fixes to recovery.

**How it showed.** At the first start after an upgrade, old flash folders beneath late mounts still made durable steps read as `data_lost`.

**Cause.** Release 0.4.0 counted no starts.

**Fix.** None yet.

**Test.** `test_old_flash_copy_passes_after_upgrade`, which is expected to fail.

**Cost.** The steps return with the mounts.
