# Room was counted that clients could not fill

**Found by:** a model, testing the store.

**How it showed:** On ten small and six large nodes a step was admitted, and stopped for good at four fifths. Repair brings the same about on equal
nodes: with 30, 28, 26, 29 and 24 MiB free, 132 MiB in stripes of four did not go in.

**Cause:** Admission assumed the best placement. Clients know no sizes, and deal fragments evenly until too few hosts have room for a stripe.

**Fix:** Room is counted as clients fill it.

**Test:** `Promise.RoomIsWhatClientsCanFill` in `tests/unit/core/promise_test.cpp`.

**Cost:** None on equal nodes. On unequal ones, steps that could not have been filled are refused or wait.
