# unmounted_flash_called_lost

**Found by** a model, testing the operator's commands. Also `unmounted_flash_at_start_is_data_lost`.

**How it showed.** Nodes started before their flash was mounted. Gets gave `data_lost`, and the steps stayed `lost` after the device was
back.

**Cause.** The missing folder was made again on the bare mount point, so the store listed a healthy, empty device.

**Fix.** Unless the [one check](../one-check-before-deleting.md) finds that no step needs it, the node runs with a directory whose every
call fails until the folder returns. The store already takes a folder that it cannot list for unknown. A folder that is given up is replaced
under a new name, so that the old one cannot pass for it after a late mount.

**Tests.** `test_unmounted_flash_called_lost`, `test_flash_that_is_gone_for_good_is_replaced`.

**Cost.** A node whose `--flash-dir` was really emptied while its whole cluster was down cannot spill until it is restarted once more.
