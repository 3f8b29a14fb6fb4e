# true_folders_undo_what_ended_meanwhile

**Found by** a model, testing [the steps that returning disks bring](../brought-steps.md).

**How it showed.** Node 0 was down through one reboot of the others. After a power cut those started with unmounted folders, so the steps on flash were
withheld. One was released, or the stream was rewound. All were then started with their true folders, and a get gave the step that had ended.

**Cause.** A salvage took the copy with the highest index to have all that the others had. Node 0's was of another history, and nobody asked what had ended there.

**Fix.** A salvage also fetches the furthest copy of every other era, and [ends what that saw end](../rival-histories.md). A node that comes later says so before it joins.

**Tests.** `test_true_folders_undo_what_ended_meanwhile`, and `RivalsTest`.

**Cost.** One more fetch in a salvage for each other era that some node's copy is in.

Steps that node 0's side never knew are [another matter](rewind_beside_true_folders_is_undone.md).

**Since then.** A salvage [waits for missing disks](../missing-disks.md), and withholds no step. `MissingDisksTest`, `AcceptedLossTest` and `OtherHistoryTest` have taken the place of `WithheldTest` and `RivalsTest`.
