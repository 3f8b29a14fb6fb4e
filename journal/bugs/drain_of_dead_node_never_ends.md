# drain_of_dead_node_never_ends

**Found by** a model, testing the changes that keep steps on flash through drains.

**How it showed.** A node with steps on flash died, a node with `--flash 0` adopted some of its fragments, and `drain` of the dead
node said "still leaving, and holds 0 B" for as long as the steps lived.

**Cause.** A dead node's drain waits until no adopted fragment awaits flash, since that node may have the only synced copy. Repair
chose adopters without regard to flash, and the drain's guard did not look at a dead node's fragments at all.

**Fix.** Repair's first draw is among nodes with flash for the fragment. It falls back on any node if there is none, or if nothing
has moved for 5 s, so a repair never waits long for flash. The guard refuses the drain of a dead node while an adopter lacks the
flash, and names it and `remove`. Ending the drain regardless would have deleted a synced copy that nothing replaces.

**Tests.** `test_drain_of_dead_node_never_ends` and `test_drain_of_dead_node_is_refused_if_no_flash_can_take_its_part`.

**Cost.** A second draw for each fragment when no flash has room. The guard judges only at the start: a drain whose node dies
afterwards can still wait for flash, as any drain can.
