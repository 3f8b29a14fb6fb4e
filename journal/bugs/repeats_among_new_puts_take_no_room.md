# repeats_among_new_puts_take_no_room

**Found by** a model, reading how batches are committed.

**How it showed.** A rank was restarted three times in a step of 3.5 MiB, which then took 14 MiB under a cap of 6.

**Cause.** One new put kept its whole batch's stripes, with the bytes of the repeats beside it.

**Fix.** A batch with a repeat [adds nothing](../batches-in-the-ledger.md#wrong-guesses), and its new puts leave again together.

**Test.** `test_repeats_among_new_puts_take_no_room`.

**Cost.** Such a batch is sent twice. No release had the bug.
