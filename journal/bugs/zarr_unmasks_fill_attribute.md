# zarr_unmasks_fill_attribute

**Found by** a model, testing backup and upgrade.

**How it showed.** With a hole in the array, xarray read a `_FillValue` of -999 from the export as data.

**Cause.** Zarr's fill value, which marks the holes, replaces that attribute in xarray.

**Fix.** Where the two differ, the attribute's value is written among `missing_value`, which xarray masks too. The chunks stay as they were.

**Test.** `test_xarray_masks_what_the_attributes_say_beside_the_holes` in bindings/python/tests/test_export.py.

**Cost.** xarray warns that the array has several fill values.
