# Nothing was evicted for the ledger's loan

**Found by:** a model, testing the core.

**How it showed:** A stream's oldest step of 150,000 boxes got "the ledger is full" for good, while another stream's backlog stayed in memory and on
flash.

**Cause:** A loan took only free memory, and a step that waited for one did not count as waiting.

**Fix:** It now spills and evicts as repair does.

**Test:** `test_loan_never_evicts` in `tests/bugs/room/test_room_for_other_streams.py`.

**Cost:** None.
