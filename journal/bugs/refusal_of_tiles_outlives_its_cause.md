# refusal_of_tiles_outlives_its_cause

**Found by** a model that tested 0.6.0.

**How it showed.** Once a leg of tiles had been refused, so was every corrected leg of that launch.

**Cause.** The refusal was published as the decision.

**Fix.** Only successes are published. See [the design](../netcdf-notes.md#tiles).

**Test.** [test_refusal_of_tiles_outlives_its_cause.py](../../tests/bugs/netcdf/test_refusal_of_tiles_outlives_its_cause.py).

**Cost.** Each tile of a refused leg finds that out for itself.
