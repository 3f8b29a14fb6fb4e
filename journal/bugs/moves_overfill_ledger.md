# moves_overfill_ledger

**Found by** a model, following earlier testers' leads.

**How it showed.** With fragments of 4 KiB and a full backlog, two drains left a new stream's step of 8 bytes with `backpressure`.

**Cause.** Moves are recorded unchecked, out of the eighth of the ledger that a backlog leaves to others.

**Fix.** That of [borrowing_step_blocks_new_streams](borrowing_step_blocks_new_streams.md): a new stream may borrow.

**Test.** `test_moves_overfill_ledger` in tests/bugs/room.

**Cost.** Its record may take memory from data.
