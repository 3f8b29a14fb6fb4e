# release_after_wipe_frees_unread

**Found by** a model, making the history check judge scripts after a wipe.

**How it showed.** A script had got step 2 when every node was wiped. The model rewound and put step 2 again, and the script's `release` freed the new step unread. After a rewind to 0
the script was told of nothing at all.

**Cause.** A release is guarded, and a rewind is told, by the record of how far the group had read. That went with the disks, and a group with no record counted as having read nothing.

**Fix.** Where a stream's groups may have been lost, one that is named later may have read anything, as after an import with no record. That holds after a salvage past the parity, once
a client or a late first step reveals a loss, and when a cluster that may lack streams rewinds one that it does not know. A model then found that an import hid the loss again, so what it restores to such a cluster is doubted likewise. Guarding only the release was rejected: the script would archive steps twice.

**Test.** `test_release_after_wipe_frees_unread`, `test_release_after_restore_frees_unread`, and the stream `anew` in `FoundingsTest.AFoundingAnewTellsReadersOfWhatWritersDoNotWriteAgain`.

**Cost.** In such a cluster a group that is really new gets one `rewound` too. A model that starts again from step 0 with no rewind is still taken for a new stream, since nothing tells them apart.
