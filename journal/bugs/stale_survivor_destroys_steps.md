# stale_survivor_destroys_steps

**Found by** a model, testing the fix of [wrong_state_dir_destroys_steps](wrong_state_dir_destroys_steps.md).

**How it showed.** One of three nodes was down while the others spilled steps. After a reboot those two started with a mistyped `--state-dir`.
The right start then deleted every spill file.

**Cause.** The salvage went on from the old copy, which had no record to withhold, and keepers delete what the ledger does not know.

**Fix.** [Returning disks bring their records](../brought-steps.md), and keepers hold the files meanwhile.

**Tests.** `test_wrong_state_dirs_after_a_reboot_with_flash_inside_them`, the second half of `WithheldTest`, and `Brought` in the ledger's tests.

**Cost.** After a real loss of disks, files of steps that no ledger knows stay until their room is needed, or `sluice forget`.

**Since then.** A salvage [waits for missing disks](../missing-disks.md), and withholds no step. `MissingDisksTest`, `AcceptedLossTest` and `OtherHistoryTest` have taken the place of `WithheldTest` and `RivalsTest`.
