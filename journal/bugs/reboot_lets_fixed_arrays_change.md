# reboot_lets_fixed_arrays_change

**Found by** a model, testing 0.6.0.

**How it showed.** After a reboot of all hosts, the next leg put another grid in the same attempt, and readers were told nothing.

**Cause.** The rule compared epochs, which a salvage changes too.

**Fix.** It compares attempts.

**Test.** `test_reboot_lets_fixed_arrays_change`.

**Cost.** None.
