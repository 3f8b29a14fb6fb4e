# given_up_device_disowns_true_folder

**Found by** a model, testing the fixes to recovery.

**How it showed.** Devices that an accepted loss had given up were mounted at the next boot. Once they were unmounted, the nodes called their true
folders absent.

**Cause.** By reading, the start on the old device overwrites the node's note, though it never serves.

**Fix.** None yet.

**Test.** `test_given_up_device_disowns_true_folder`, which is expected to fail.

**Cost.** The cluster waits, and deletes nothing.
