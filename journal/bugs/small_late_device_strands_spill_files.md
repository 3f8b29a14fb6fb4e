# small_late_device_strands_spill_files

**Found by** a model, testing release 0.4.0.

**How it showed.** Devices that were too small were mounted over flash in use. Durable steps were unavailable, also once the devices were taken away.

**Cause.** A node moved although its copying had failed. Afterwards it waited for the new device, and did not look for the folder that this had
covered.

**Fix.** A node does not move to a device that lacks room for its files, and says so. If the copying fails all the same, it returns to the covered
folder once that is in sight.

**Test.** `test_small_late_device_strands_spill_files`.

**Cost.** None.
