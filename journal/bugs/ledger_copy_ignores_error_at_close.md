# ledger_copy_ignores_error_at_close

**Found by** a model, checking what Sluice assumes of other software.

**How it showed.** On a mock of a shared file system whose quota filled, steps were called durable, and a reboot lost them.

**Cause.** The ledger's copy was appended through one descriptor and synced through another, and the result of `close` was dropped. Such file systems
report a failed write only there.

**Fix.** One descriptor writes, syncs and closes, and each of those may fail the write.

**Test.** `test_ledger_copy_ignores_error_at_close`.

**Cost.** None.
