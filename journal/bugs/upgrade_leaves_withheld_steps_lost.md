# upgrade_leaves_withheld_steps_lost

**Found by** a model that read the conversion of release 0.3.0's withheld steps. **Open.**

**How it shows.** Release 0.3.0 has gone on with wrong folders, and withholds steps. It is upgraded in that state, and then the true folders return.
That release would have handed the steps back. Now they stay `data_lost`.

**Cause.** Only the missing disks can say which of the steps have ended, and [the code that asked them is deleted](../missing-disks.md#stores-that-030-left-in-those-states).

**What was done.** The steps' files and the true folders' copies of the ledger were already kept, but nothing could read them. A copy that was put back lay beside a
later `ledger.note`, so its folder counted as another disk, and the salvage waited for it for ever. The note is now set aside with the copy, and
[the manual](../../docs/upgrading.md#from-release-030) has the steps that bring the data back. Those undo what the cluster has done meanwhile.

**A full fix** must keep the steps in the ledger, hidden from readers, and give each returning disk a command that says which of them it saw end. That is about half of what was deleted, for stores that
are upgraded while they report `data_lost` and ask for their folders.

**Tests.** `test_upgrade_leaves_withheld_steps_lost` is expected to fail. `test_the_copies_that_were_set_aside_give_the_steps_back` follows the manual.
