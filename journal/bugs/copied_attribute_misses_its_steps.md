# copied_attribute_misses_its_steps

**Found by** a model that tested 0.6.0.

**How it showed.** The steps kept the old attribute, and the launch failed for a false reason.

**Cause.** PnetCDF gives that call to the driver of the file that it copies from.

**Fix.** Before a record of PnetCDF's leaves, its attributes are read again.

**Test.** [test_copied_attribute_misses_its_steps.py](../../tests/bugs/netcdf/test_copied_attribute_misses_its_steps.py).

**Cost.** A reading of the header from memory, and one reduction, for each record.
