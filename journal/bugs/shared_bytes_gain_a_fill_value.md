# shared_bytes_gain_a_fill_value

**Found by** a model that tested 0.6.0.

**How it showed.** Every 255 of such a variable was NaN in xarray, with exit code 0.

**Cause.** No rank knew where the holes were, so each large record variable declared a fill value, which also marks values as missing.

**Fix.** Bytes declare none. If such a variable is not whole, the ranks gather their runs, and each fills the holes in its own stretch.

**Test.** [test_shared_bytes_gain_a_fill_value.py](../../tests/bugs/netcdf/test_shared_bytes_gain_a_fill_value.py).

**Cost.** A gather for each byte variable that has holes, and its fill values travel.
