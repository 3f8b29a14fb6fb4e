# damaged_ledger_copy_stays_protected

**Found by** a model, testing recovery.

**How it showed.** One byte of one node's copy of the ledger went bad. `status` said protected, and a reboot that cost one disk then left no way on
but to discard every step.

**Cause.** A node only appended to its copy, and never read it.

**Fix.** It keeps a checksum of each piece that it writes, and reads 256 KiB of the copy and its note back every 5 s. Checking whole records would
need room for a second snapshot. A bad file is replaced, and the node protects nothing meanwhile.

**Test.** `test_damaged_ledger_copy_stays_protected`.

**Cost.** The reads, which [now reach the device](page_cache_hides_rotten_ledger_copy.md).
