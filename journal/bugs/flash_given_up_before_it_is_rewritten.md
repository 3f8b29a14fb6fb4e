# flash_given_up_before_it_is_rewritten

**Found by** the simulator, with seed 4170 ([mounts in the checks](../mounts-in-the-checks.md#wrong-guesses)).

**How it showed.** Two of three nodes are restarted in turn with their flash folders moved away, and cannot write to their new ones. Every step is still in memory. All hosts then reboot.
A get of a step that was on flash says `data_lost`, where `unavailable` is right, since the moved folders have it. Once those are put back and their nodes are restarted, the step is served again, whole.

**Cause.** `MissingFlash` stopped waiting for a folder as soon as the node had all its fragments, in memory or on flash. The node then dropped the folder from its record, so after the reboot it took their absence as proven.

**What does not show it.** Folders that are moved during the reboot are awaited. So are they while an evicted step cannot be rebuilt without them. The test holds the window open with full devices, and `sluice status` stops calling the step durable.

**Fix.** The missing rule was the one for any synced copy: it is given up only once another is synced, and the move is on disk. So a node waits while, for a step that was sent to flash before it joined,
its own part is not synced, another node has adopted a fragment of it in memory only, or a move has yet to reach the ledger's disks. The last two were the same bug for fragments that others had rebuilt.
A step that is first sent to flash later cannot be in the folder, and does not prolong the wait.

**Tests.** `test_flash_given_up_before_it_is_rewritten`, `test_folders_are_given_up_once_the_new_ones_are_written` and `test_a_step_returns_with_its_folders`. The simulator no longer stops checking flash
once a folder has been moved. Without that excuse, seed 4170 failed before the fix and passed after it.

**Cost.** A node whose folder was purged, and whose new one takes no writes, protects nothing until those steps are released or it is restarted with `--discard`.
