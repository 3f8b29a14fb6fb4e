# last_rack_cannot_give_up_the_others

**Found by** a model, testing the fixes of recovery.

**How it showed.** With one rack left, `recover --gone` waited in vain for the removal to reach the disks. No release had this: [that
wait](reboot_undoes_removal.md) was new.

**Cause.** The wait was skipped only for a lone node, but the disks count by hosts, and by racks.

**Fix.** It waits only if the survivors are on more hosts than the parity, and with `--survive rack` in two racks.

**Test.** `test_last_rack_cannot_give_up_the_others`.

**Cost.** None.
