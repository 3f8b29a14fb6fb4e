# stale_rival_outranks_later_history

**Found by** a model, reading the salvage for [true_folders_undo_what_ended_meanwhile](true_folders_undo_what_ended_meanwhile.md). It was first shown in the simulator.

**How it showed.** Node 0 missed reboots, and then went on with two wrong folders. Node 1 got its true folder back, and the model wrote new steps. Node 2's folder returned
at the next reboot, and the new steps on flash were lost.

**Cause.** Node 2's copy was the older, but had the higher index.

**Fix.** A salvage goes on from the other history if a node has [left the longer one for it](../rival-histories.md#which-one-goes-on), and the disks vouch for it.

**Test.** `RivalsTest.TheLongerHistoryDoesNotWinOnceItsFolderHasJoinedTheOther`.

**Cost.** The node that salvages holds both ledgers for a moment.

**Since then.** A salvage [waits for missing disks](../missing-disks.md), and withholds no step. `MissingDisksTest`, `AcceptedLossTest` and `OtherHistoryTest` have taken the place of `WithheldTest` and `RivalsTest`.
