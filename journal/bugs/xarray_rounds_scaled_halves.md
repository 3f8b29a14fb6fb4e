# xarray_rounds_scaled_halves

**Found by** a model, reviewing why a property test drew only small offsets.

**How it showed.** xarray 2026.9 read 256.015625 as 256 from an archived float16 array with an `add_offset` of 256. A large `scale_factor` gave
infinity. So did an export with holes, and a live step whose `_FillValue` is NaN. The stored numbers were right.

**Cause.** xarray takes any fill value as a sign that its masking has widened the array, but a NaN masks nothing. So it scales in float16. That
happens without Sluice too.

**Fix.** Exports and archives store a scaled float16 array as float32, unless it has a mark other than NaN. `to_xarray` keeps a mark of NaN from
xarray until that has scaled the values. Two ways were rejected, by reading. With no fill value, a chunk that is absent would read as zeros. A
`missing_value` that no element equals would make `to_netcdf` refuse the dataset.

**Test.** `test_xarray_rounds_scaled_halves`. Its file also takes all 65,536 bit patterns through an export, and extends a folder of 0.4.0. The drawn
fields now have an offset of 256.

**Cost.** Such arrays take twice the bytes before compression. Folders of 0.4.0 keep their type, so open those with `mask_and_scale=False`. xarray
still scales float32 in float32, as its older releases do for all of them.
