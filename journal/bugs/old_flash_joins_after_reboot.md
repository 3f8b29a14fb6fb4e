# old_flash_joins_after_reboot

**Found by** a model, testing the fix of [old_flash_doubts_closed_streams_at_reboot](old_flash_doubts_closed_streams_at_reboot.md).

**How it showed.** A host with the last job's spill files first joins just after this job's reboot, before the next step. Readers of closed and
released streams get `data_lost`, though nothing of theirs was lost.

**Cause.** The folder is marked when its node joins, but the mark is read when the node starts.

**Fix.** [The folder names its founding and that one's ancestors](../flash-history.md). An earlier fix was undone. The node ignored the files of a folder that named a founding which the ledger did not know. But that founding may
also be a later one, and then [a restore went unreported](restore_past_accepted_loss_is_silent.md).

**Test.** `test_old_flash_joins_after_reboot`.

**Cost.** None.
