# true_folders_stay_lost

**Found by** a model, testing the fix of [wrong_state_dir_destroys_steps](wrong_state_dir_destroys_steps.md).

**How it showed.** Other nodes had a wrong `--state-dir` at each of several reboots. With every true folder back, the steps stayed `lost`, in 5 of 18 runs.

**Cause.** The steps had been handed back while two wrong folders stood in. The last salvage then missed those, and withheld the steps for them.

**Fix.** The disk that a node had before [speaks for the one that stood in](../brought-steps.md#folders-that-stood-in).
A node with a new disk also no longer counts for what its old one had reported.

**Tests.** `WithheldTest.TheTrueFoldersAreEnoughWhicheverStoodInMeanwhile`, and the two after it.

**Cost.** As in any cluster that is put back, a step is there again if only the folders that were taken away recorded its end. Its stream is in doubt.

**Since then.** A salvage [waits for missing disks](../missing-disks.md), and withholds no step. `MissingDisksTest`, `AcceptedLossTest` and `OtherHistoryTest` have taken the place of `WithheldTest` and `RivalsTest`.
