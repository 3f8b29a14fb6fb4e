# A finely cut step could not be written before the one before it

**Found by:** a model, reading the code, and reproduced by another.

**How it showed:** A rank put step 1 before step 0, each of 24,000 boxes, and waited for good with memory empty.

**Cause:** Steps ahead of an unfinished one shared a quarter of the ledger's own budget, which no loan raised.

**Fix:** A stream's second step may borrow, if twice the larger of the two can be borrowed.

**Test:** `test_k34_out_of_order_stalls` in `tests/bugs/room/test_ledger_room.py`.

**Cost:** None. Steps of over about two fifths of the largest loan must still be written in order.
