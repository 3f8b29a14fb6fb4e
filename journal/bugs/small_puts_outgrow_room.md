# Small puts took a late rank's room

**Found by:** two models, one testing the store and one the rules.

**How it showed:** Ranks put a step in pieces of 100 KiB, and one was late. The others ran into the next step and filled memory, so the late rank got
`backpressure` for ever.

**Cause:** A reservation assumed one put a rank. Puts under 128 KiB take twice their size, and once a step had stored its whole reservation it was
promised nothing more.

**Fix:** The promise follows what the step's puts have cost. If that is more than is free, later steps give their room back. A step that outgrows all
of memory gets `too_large`. See [promised-room.md](../promised-room.md).

**Test:** `Promise.*` in `tests/unit/core/promise_test.cpp`.

**Cost:** Fewer finely cut steps are admitted at once, since they are now counted at their real size.

**Also reported as:** `small_puts_starve_late_rank`
