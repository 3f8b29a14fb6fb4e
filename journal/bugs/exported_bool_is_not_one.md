# exported_bool_is_not_one

**Fixed.** **Found by** a model, from a lead of an earlier round.

**How it showed.** An exported `bool` array with a hole read in xarray as the bytes that were put, such as Intel Fortran's 255.

**Cause.** Such an array is widened to `uint16` byte by byte, so that an import gives those bytes back.

**Fix.** The chunk has 1 for true, and the step's record has the other bytes, compressed. The checksum is still that of what
was put. A step that 0.6.0 exported is mended as it was written. A Zarr filter that drops a high byte would have needed no
record, but only Python reads it.

**Left.** An unreduced archive still shows those bytes once such an array has a hole. Its means count them as 1.

**Tests.** `tests/bugs/datasets/test_exported_bool_is_not_one.py`.
