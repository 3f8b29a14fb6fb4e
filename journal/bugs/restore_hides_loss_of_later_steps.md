# restore_hides_loss_of_later_steps

**Found by** a model, testing the operator's tools.

**How it showed.** Steps 0 to 3 were saved, 4 and 5 were put, and the hosts rebooted. The restore exited with 0, the
model went on at 6, and the reader got 0 to 3, 6 and a clean end.

**Cause.** The restore's rewind told the ledger that a model would put everything again. The guard for that,
`restored_to`, was set only in a cluster that had lost all its disks.

**Fix.** Every import into a stream that a salvage has put in doubt sets `restored_to`, also after a rewind by hand.
Consumers get `data_lost` unless a writer goes on with the very next step. The salvage also notes which steps it
dropped, so the restore can name them and exit with 6.

**Elsewhere.** Closing the stream, in place of going on, hid the loss too.

**Test.** `test_restore_hides_loss_of_later_steps`.

**Cost.** A model whose step numbers have gaps gives its consumers one `data_lost` after a whole restore, unless it
rewinds to the number after the last saved step. The ledger on disk may be behind, so it cannot vouch that nothing lay
between.
