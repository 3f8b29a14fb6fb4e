# idle_subscribe_blocks_releases_on_full_disks

**Found by** a model, testing the core.

**How it showed.** While the state folders were full, one more worker stopped every release of its stream.

**Cause.** Every `Subscribe` had to reach disk, even one that changed nothing, and releases wait for the stream's last such entry.

**Fix.** Only a change is due on disk. The same goes for a repeated `Unsubscribe` or `Retire`. A repeat still waits for its original.

**Test.** `test_idle_subscribe_blocks_releases_on_full_disks`.

**Cost.** None. A real change of a subscription on full disks still holds up the releases of that stream.
