# rival_replica_takes_others_entries

**Found by** a model, reading the logs of [true_folders_undo_what_ended_meanwhile](true_folders_undo_what_ended_meanwhile.md). It was shown in the simulator only.

**How it showed.** A node returned whose copy had had a salvage of its own, at the same index as the cluster's. If it was behind, it applied the cluster's entries to that copy
until the next comparison. If it was ahead, it took itself for current and showed a quorum. No fragment was deleted, since a keeper does nothing before its node has joined.

**Cause.** Nothing but the index told a replica whether an entry follows from its state.

**Fix.** Pulses name the era in which the last salvage began. A replica that has another at the same index applies no entry, answers nobody, and takes the leader's state.

**Test.** `RivalsTest.ANodeThatComesLateSaysWhatEndedAndAppliesNoEntryOfTheOtherSalvage`.

**Cost.** Up to 10 bytes in each pulse.

**Since then.** A salvage [waits for missing disks](../missing-disks.md), and withholds no step. `MissingDisksTest`, `AcceptedLossTest` and `OtherHistoryTest` have taken the place of `WithheldTest` and `RivalsTest`.
