# cut_off_gateway_blames_waiting_rank

**Found by** a model, testing writers.

**How it showed.** A rank that waited for room was called missing when its gateway was cut off, under a fill timeout of 1 s.

**Cause.** Its excuse travels with its renewals, and ran out before those had found another way.

**Fix.** An excuse lasts until its client is heard without it, or its lease lapses.

**Cost.** A rank that dies while it has an excuse is reported only once its lease has lapsed, which takes about 2 s.

**Tests.** `test_cut_off_gateway_blames_waiting_rank`.
