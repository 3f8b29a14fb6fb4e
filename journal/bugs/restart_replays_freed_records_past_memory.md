# restart_replays_freed_records_past_memory

**Found by** a model, tracing [a peak in an upgrade](upgrade_of_full_store_passes_memory.md).

**How it showed.** A step of a million boxes was put and released, and plain steps then filled memory. After a clean
stop and start, all three nodes of 256 MiB took 295.

**Cause.** The log and the copy on disk were replaced only once enough had been appended. So they still held that step's
puts, and replaying them needed a loan that had long been repaid.

**Fix.** Both files note the largest state that reading them passes through. They are written anew once that exceeds
what the ledger has or is lent by an eighth, and by twice its own budget. The eighth bounds the work while a large
ledger shrinks.

**Test.** `test_restart_replays_freed_records_past_memory`.

**Cost.** One more snapshot whenever a large loan is repaid. The copy follows a second or more later, so a node that is
filled and killed within that time still replays the step.
