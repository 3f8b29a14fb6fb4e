# given_up_device_disowns_true_folder

**Found by** a model, testing the fixes to recovery.

**How it showed.** Devices that an accepted loss had given up were mounted for one boot. Afterwards the cluster waited, with every true folder in
place.

**Cause.** A start overwrote the node's note with the folder that it found, though it never served from that.

**Fix.** A note that names another folder stays until the node has served from this one, or is given `--discard`.

**Test.** `test_given_up_device_disowns_true_folder`.

**Cost.** None.
