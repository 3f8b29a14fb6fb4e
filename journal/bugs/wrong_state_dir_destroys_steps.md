# wrong_state_dir_destroys_steps

**Found by** a model, testing the operator's commands.

**How it showed.** Two of three nodes were restarted with a mistyped `--state-dir`. They started empty, the salvage counted two lost disks,
and the correct restart deleted every spill file.

**Cause.** A folder with no record was taken for a new node's, although memory and flash with this cluster's id and this node's lay on the
host.

**Fix.** A node with no record looks for data folders by those ids. It refuses if another folder keeps them, and otherwise goes through the
[one check](../one-check-before-deleting.md) and takes them over.

**Tests.** `test_wrong_state_dir_destroys_steps`.

**Cost.** A node that has really lost its own folder but not its flash needs `--discard` while its cluster is down.

After a reboot, with flash inside the state folder, nothing on the host tells the slip from a destroyed disk. So the salvage now
[withholds the steps](../withheld-steps.md) until the disks return: see `WithheldTest` and
`test_wrong_state_dirs_after_a_reboot_with_flash_inside_them`.

**Since then.** A salvage [waits for missing disks](../missing-disks.md), and withholds no step. `MissingDisksTest`, `AcceptedLossTest` and `OtherHistoryTest` have taken the place of `WithheldTest` and `RivalsTest`.
