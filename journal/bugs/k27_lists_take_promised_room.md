# Index lists took another step's room

**Found by:** a model, reading the code, and reproduced by another.

**How it showed:** A stream's first step by scattered lists took twice its reservation, and another stream's late rank got `backpressure`.

**Cause:** The reservation was raised for the tables without a look at what was free.

**Fix:** A raised reservation is now settled like any other that has grown, so the later step waits. See [promised-room.md](../promised-room.md).

**Test:** `Promise.AStepThatWasAdmittedLaterWaitsWithWhatItHas` in `tests/unit/core/promise_test.cpp` covers the settling. The lists themselves were
checked with the script only.

**Cost:** None beyond that wait.
