# restore_past_accepted_loss_is_silent

**Found by** a model, testing a fix of [old_flash_joins_after_reboot](old_flash_joins_after_reboot.md), which caused it.

**How it showed.** State folders were restored from before an accepted loss, beside later flash. A durable stream was gone with no report, and
`forget` did not free its files.

**Cause.** An accepted loss begins a new founding. The restored ledger did not know that one, so the nodes took its files for an earlier job's. I had
seen this case, and wrongly passed it over as too rare.

**Fix.** That fix is undone.

**Test.** `test_restore_past_accepted_loss_is_silent`.

**Cost.** The other bug is open again.

**Since then.** [The folder's history](../flash-history.md) has ended that cost.
