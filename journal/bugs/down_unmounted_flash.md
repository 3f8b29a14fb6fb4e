# down_unmounted_flash

**Found by** a model, testing the operator's commands.

**How it showed.** After a reboot, with flash not yet mounted, `down` deleted the ledger and the key of eight unreleased steps.

**Cause.** A data folder that did not exist was skipped, and the record's and the ledger's word with it. An unreadable record counted as
empty too.

**Fix.** The [one check](../one-check-before-deleting.md) goes by the record and the copies of the ledger whatever data is in sight. An
unreadable record is a doubt.

**Tests.** `test_no_command_loses_a_step_without_discard`, in the states `unmounted_after_a_reboot` and `with_damaged_records`.

**Cost.** As for [partial_down_voids_salvage](partial_down_voids_salvage.md).
