# covered_flash_passes_for_device

**Found by** a model, testing the fixes to export and to the commands.

**How it showed.** After one late mount, a second gave `data_lost` for steps that were whole on the device. It came with the fix of
[mount_covers_flash](mount_covers_flash.md).

**Cause.** The folder was made again under the same name, so the empty one beneath the mount passed for it at the next boot.

**Fix.** Every replacement of a flash folder takes a new name, through one function.

**Test.** `test_covered_flash_passes_for_device`.

**Cost.** None.
