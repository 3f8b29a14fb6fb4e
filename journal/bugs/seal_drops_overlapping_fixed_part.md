# seal_drops_overlapping_fixed_part

**Found by** a model, testing 0.6.0.

**How it showed.** Two ranks' lists of a grid overlapped, and the first step was aborted. Every later step opened without one rank's part.

**Cause.** A refused seal went again without its fixed pieces, and no complete step existed to compare with.

**Fix.** The ledger's list says what may be left out, and the ledger checks each rank's part at its seal. [Fixed parts](../fixed-parts.md).

**Test.** `test_seal_drops_overlapping_fixed_part`.

**Cost.** None.
