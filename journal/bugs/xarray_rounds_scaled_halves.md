# xarray_rounds_scaled_halves

**Found by** a model, reviewing why a property test draws only small offsets. **It is open**.

**How it showed.** xarray 2026.9 read 256.015625 as 256 from an archived float16 array with an `add_offset` of 256. The live step and its export were
right, and so are the stored numbers.

**Cause.** With a fill value of NaN, xarray adds the offset in float16. That happens without Sluice too.

**Fix.** None was tried. The archive could store such an array as float32, or with no fill value.

**Test.** `test_xarray_rounds_scaled_halves`, which is expected to fail.

**Cost.** None.
