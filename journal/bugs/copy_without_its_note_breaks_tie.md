# copy_without_its_note_breaks_tie

**Found by** a model, by argument, and shown by another.

**How it shows.** Bad memory has changed one voter's ledger, and a second voter has lost its own and copied that one. The cluster rightly waits. The
second then restarts without `ledger.standing`. The damaged ledger wins by two to one, and an acknowledged step reads as not declared.

**Cause.** Only that small file says that a ledger is a copy, and a node that cannot write it still keeps the ledger. The test deletes the file, in
place of a write that fails while the copy's succeeds.

**Fix.** The copy on disk says itself whether it is another's state. The log needs no mark, since a node that takes the snapshot in its own log has always
counted that as copying. See [a copy is no witness](../copies-as-witnesses.md).

**Test.** `test_copy_without_its_note_breaks_tie`, and `Tie.IsNotSettledByARestartOfTheThirdWithoutItsNote`.

**Cost.** One small record with each append to the copy.
