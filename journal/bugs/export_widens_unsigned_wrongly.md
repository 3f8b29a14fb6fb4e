# export_widens_unsigned_wrongly

**Found by** a model, trying other projects' bug reports.

**How it showed.** An `int8` array with `_Unsigned` and a hole read 156 as 65436.

**Cause.** It was widened with its sign.

**Fix.** It is widened without.

**Test.** `test_xarray_masks_what_the_attributes_say_beside_the_holes` in bindings/python/tests/test_export.py.

**Cost.** None.
