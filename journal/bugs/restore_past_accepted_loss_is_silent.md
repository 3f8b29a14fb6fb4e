# restore_past_accepted_loss_is_silent

**Open.** **Found by** a model, testing the fix of [old_flash_joins_after_reboot](old_flash_joins_after_reboot.md).

**How it shows.** Two of three state folders are lost, and the loss is accepted. Later steps become durable. The state folders are then put back from a backup of before the loss. The cluster lacks those steps' stream and calls itself protected. `may_lack_streams` is false, though the steps' files still take up its flash. Before that fix it was true.

**Cause.** An accepted loss begins a new founding, which the restored ledger has never heard of. So `AttestWhatWasFound` takes the files for a last job's.

If all three folders were lost, nobody is told either, and the restored nodes count no flash as used. That was so before the fix too.

**Test.** `test_restore_past_accepted_loss_is_silent`, which is expected to fail.
