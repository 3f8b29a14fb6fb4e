# true_folders_stay_withheld

**Fixed** by [withholding nothing](../missing-disks.md). The cluster now says that it waits for the two folders that had taken over, and serves every step once one of those is back.

**Found by** a model, testing the fix of [true_folders_undo_what_ended_meanwhile](true_folders_undo_what_ended_meanwhile.md). It is older than that fix.

**How it shows.** Nodes 1 and 2 restart in turn with unmounted folders, and are repaired. Another stream goes to flash. At a reboot both get their true folders, and the old steps are `lost`.

**Cause.** A node's earlier disk [speaks for the one that stood in](../brought-steps.md#folders-that-stood-in) only if no live step of any stream has gone to flash since.

**What a fix seemed to need.** That rule for each stream, and not for the whole ledger. Steps are handed back by the salvage that withheld them, so that would have to change too.

**Test.** `test_true_folders_stay_withheld` in tests/bugs/recovery.
