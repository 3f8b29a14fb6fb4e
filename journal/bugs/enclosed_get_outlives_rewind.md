# enclosed_get_outlives_rewind

**Found by** a model, looking for regressions.

**How it showed.** A get that began after another client's rewind or abort had returned gave the discarded bytes.

**Cause.** For 20 ms, a get relies on the bytes that came with its open.

**Fix.** The gateway answers such a call only once those 20 ms have passed.

**Cost.** An abort, a rewind, a retirement and an unsubscription each take 20 ms longer. An open that overlaps the call can still be followed by such a get, since its own answer may be late.

**Tests.** `test_enclosed_get_outlives_rewind`.
