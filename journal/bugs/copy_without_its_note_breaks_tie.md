# copy_without_its_note_breaks_tie

**Open.** It takes four faults at once.

**Found by** a model, by argument, and shown by another.

**How it shows.** Bad memory has changed one voter's ledger, and a second voter has lost its own and copied that one. The cluster rightly waits. The
second then restarts without `ledger.standing`. The damaged ledger wins by two to one, and an acknowledged step reads as not declared.

**Cause.** Only that small file says that a ledger is a copy, and a node that cannot write it still keeps the ledger. The test deletes the file, in
place of a write that fails while the copy's succeeds.

**What would fix it.** The mark belongs in the log and the copy themselves. That changes both formats, and was not built. Holding back only the copy
would not do, since a restart also finds the log.

**Test.** `test_copy_without_its_note_breaks_tie`, which is expected to fail.
