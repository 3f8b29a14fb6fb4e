# flash_given_up_before_it_is_rewritten

**Found by** the simulator, with seed 4170 ([mounts in the checks](../mounts-in-the-checks.md#wrong-guesses)).

**How it shows.** Two of three nodes are restarted in turn with their flash folders moved away, and cannot write to their new ones. Every step is still in memory. All hosts then reboot.
A get of a step that was on flash says `data_lost`, where `unavailable` is right, since the moved folders have it. Once those are put back and their nodes are restarted, the step is served again, whole.

**Cause.** `MissingFlash` stops waiting for a folder as soon as the node has all its fragments, in memory or on flash. The node then drops the folder from its record, so after the reboot it takes their absence as proven.

**What does not show it.** Folders that are moved during the reboot are awaited. So are they while an evicted step cannot be rebuilt without them. The test holds the window open with full devices, and `sluice status` stops calling the step durable.

**Not fixed.** It was found after the last change to the code. A node should wait for the folder until what it has rebuilt is on flash again.

**Tests.** `test_flash_given_up_before_it_is_rewritten`, which is expected to fail, and `test_a_step_returns_with_folders_that_were_given_up`.
