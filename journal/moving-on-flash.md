# Moving fragments that are on flash

A step on flash is promised to survive any reboot. Three testers found that a drain, or a pause of 9 s, broke that: repair moved fragments from one
node's flash to another's memory, and the synced copy was deleted. In their runs 3 to 10 of about 10 steps were lost at the next reboot.

The rule that was missing is that a synced copy goes only once its replacement is synced, and the move is on disk. These options were weighed by
reading the code. Only the last three were built.

| Option | Outcome |
|---|---|
| Keep the old copy until the adopter reports its share spilled | Not enough. `Adopt` already counted evicted bytes as spilled, and nobody reads a copy that the placement does not name |
| Always spill before adopting | A dead node's repair would stop whenever flash is full, and leave the step one fault from loss |
| Note each unsynced fragment in the ledger | Exact, but a node has about 130,000 fragments of a 2 TB step on 64 nodes, and each would take a note on every replica |
| Spill first if the holder is alive | Chosen for drains. The fragment waits in the adopter's memory, at most a sixteenth of it, and `Adopt` says that it is synced |
| Note each unsynced *node* of a step | Chosen for repair. The note goes with that node's next report that all of its share is spilled |
| Let a node that returns take its fragments back | Chosen. It makes the old copy one that the placement names again, and needs no room on any other flash |

A note for each node is coarse, so two returned nodes that both have a copy could take one fragment from each other for ever. A node may therefore take
back only from an adopter that was unsynced before it returned, and tries once for each version of the map.

If every host reboots before two dead nodes have returned, the step is written off as lost. When they do return they take their fragments back, and the
mark is cleared once the shares add up to the stored bytes again. Clearing it whenever each node holds its share would have cleared real losses, since
a write-off shrinks the share. Until those nodes return, gets of that step say `data_lost`, where `unavailable` would be nearer the truth.

The simulator's eviction check failed on 5 of 600 seeds at first. It took an old copy that leaves memory, and stays on flash, for an eviction. It now
asks whether the fragment is still placed on that node.
