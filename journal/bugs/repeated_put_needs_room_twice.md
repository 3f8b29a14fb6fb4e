# A repeated put needed room for a second copy

**Found by:** two models, one testing the store and one the rules.

**How it showed:** A rank put over half of memory without sealing, and was restarted. Its repeat got `backpressure` for ever.

**Cause:** Only a sealed rank's put was known in advance to be a repeat. Any other was stored whole before the commit found the first copy.

**Fix:** A request for room names the put's layout and size. If the step has that layout, or the put would pass the expected bytes, only the digest is
sent.

**Test:** `test_repeated_put_needs_room_twice` and the test after it, in `tests/bugs/room/test_kept_room.py`.

**Cost:** About 20 bytes a request. A put of over 8 KiB that is given no declaration asks twice, unless it is its step's first, since it learns its
layout only from the first answer.

**Also reported as:** `repeat_of_part_needs_room_twice`
