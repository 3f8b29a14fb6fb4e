# drain_waits_for_host_mate

**Found by** a model, testing the fixes for moves on flash.

**How it showed.** Six nodes on three hosts had their flash 60% full. A drain was accepted, never ended, and left the cluster not
protected. Before fragments had to move from flash to flash, it ended.

**Cause.** The drain's guard added up the flash of all nodes that stay. But a stripe that spans every host leaves the fragment
only the other nodes of its own.

**Fix.** The guard also compares the shares of such steps with the flash of those nodes, so the drain does not begin, and says
why.

**Tests.** `test_drain_waits_for_host_mate`.

**Cost.** The guard is still a sum, by `--flash`. A drain can begin and then wait, if a disk is fuller than that says, or room is
spread unluckily over other hosts.
