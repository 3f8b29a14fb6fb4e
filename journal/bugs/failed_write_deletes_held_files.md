# failed_write_deletes_held_files

**Found by** a model, reading the keeper, and reproduced in the simulator.

**How it showed.** Two of three nodes started with wrong folders, and the third held spill files of steps that only their copies of the ledger knew.
A write of another stream to its flash failed, and it deleted all those files, which freed no room that anything needed.

**Cause.** Such files stay "until their room is needed", and the keeper inferred that need from two signs that do not show it. One was that spilling
was blocked, for whatever reason and however briefly. The other was a refused fragment with memory to spare at the next audit, taken for a full index, though an
eviction between the two gives the same picture.

**Fix.** The store says which it is: flash that is full and not failing, or a full index. The files go only once flash has been full for 2 s and a put or a repair waits for it.
Room that is taken by the remains of failed writes does not make it full.

**Tests.** `WithheldTest.TheyStayWhileFlashFailsOrNothingWaitsForIt`, and `index_full` in `ArenaTest`. The second sign was not seen to delete a file.

**Cost.** A put that needs that room waits up to 2 s longer, once.

**Since then.** A salvage [waits for missing disks](../missing-disks.md), and withholds no step. `MissingDisksTest`, `AcceptedLossTest` and `OtherHistoryTest` have taken the place of `WithheldTest` and `RivalsTest`.
No file [goes for lack of room](failed_abort_destroys_durable_step.md) any more, so the store no longer says which is full.
