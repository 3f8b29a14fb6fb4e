# A gap in the steps' numbers kept a stream from flash

**Found by:** a model, reading the code, and reproduced by another.

**How it showed:** With memory for one step, a stream that counted from 1 got no second step in, though flash was empty.

**Cause:** Room was kept for step 0 even where it could never be had beside another step.

**Fix:** It is kept only if memory holds both.

**Test:** `test_k29_gap_shuts_out_flash` in `tests/bugs/room/test_kept_room.py`.

**Cost:** None within the documented sizes: a stream that is written out of order needs memory for two steps.
