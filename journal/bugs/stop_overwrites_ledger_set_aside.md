# stop_overwrites_ledger_set_aside

**Found by** a model, reading the fix that sets ledgers aside, and shown by another.

**How it showed.** A node was stopped just after an accepted loss, while its disk was slow. `ledger.copy-through-156` then had the new ledger, so the
one from before the loss was gone, and with it the way back to the kept spill files.

**Cause.** The stop writes once more, without hearing how the write before it ended. It set the copy aside again under the same name, though that
write had replaced it. By reading, a write that was repeated because its note had failed did the same.

**Fix.** The disk's loop remembers which copy it has set aside.

**Test.** `test_stop_overwrites_ledger_set_aside`.

**Cost.** None.
