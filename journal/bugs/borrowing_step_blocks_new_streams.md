# A full ledger refused new streams beside free memory

**Found by:** a model, testing the store, and another that followed up leads.

**How it showed:** After one step with many boxes, or after drains beside a backlog, a new stream's writer got `backpressure` with memory nearly
empty.

**Cause:** A loan is sized to the step that takes it, and moves are recorded unchecked. New streams and their writers could not borrow.

**Fix:** They may, while there is at most one stream for each 32 KiB of the ledger's own budget.

**Test:** Two tests in `tests/bugs/room/test_ledger_room.py`.

**Cost:** Their records may take memory from data.

**Also reported as:** `moves_overfill_ledger`
