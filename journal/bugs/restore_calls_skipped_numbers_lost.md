# restore_calls_skipped_numbers_lost

**Found by** a model, testing the fixes to backups.

**How it showed.** A model put every tenth number. The restore said to restart it at step 30, and consumers then got
`data_lost` from step 21 on.

**Cause.** The ledger wanted the number after the last restored step, and the import named the first that was known to
be lost.

**Fix.** The disks have a prefix of the log, so they know every step below their last, if the stream was put in order. A
salvage notes from where its list of lost steps is whole, and the numbers that the list skips are then no gap. Past the
list's end nothing is known, so a model that skips numbers there is still doubted.

**Test.** `test_restore_calls_skipped_numbers_lost`.

**Cost.** Two numbers in a stream's record.
