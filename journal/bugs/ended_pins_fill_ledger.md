# Released pins went on filling the ledger

**Found by:** a model, testing the core.

**How it showed:** After 512 ranks had read each of 32 steps that a second group had yet to read, the ledger was full.

**Cause:** A release ended pins without counting the step's cost again.

**Fix:** Releases and retirements count it again.

**Test:** `test_ended_pins_fill_ledger` in `tests/bugs/room/test_room_for_other_streams.py`.

**Cost:** None.
