# old_flash_joins_after_reboot

**Found by** a model, testing the fix of [old_flash_doubts_closed_streams_at_reboot](old_flash_doubts_closed_streams_at_reboot.md).

**How it showed.** A host with the last job's spill files first joined just after this job's reboot. Readers of closed and released streams got
`data_lost`.

**Cause.** The folder is marked when its node joins, but the mark was read when the node started.

**Fix.** The node also remembers which founding the folder named at its start, and its files count only if the ledger is of that one, or succeeds it.

**Test.** `test_old_flash_joins_after_reboot`.

**Cost.** None.
