# bfloat16_marks_read_as_data

**Found by** the seeded test of drawn fields.

**How it showed.** `to_xarray` gave 1e20 as data for a convertible bfloat16 array with that `_FillValue`.
`Variable.fill` could differ from what holes read as.

**Cause.** Python reads bfloat16 as float32, and such a get turns a stored mark back into the declared one. Python
compared with the stored one.

**Fix.** Python asks the library what a read gives for each mark.

**Elsewhere.** The same test found that a float64 mark of a complex64 array was not rounded in the attributes of exports
and archives, so a current xarray missed it. That is mended too.

**Test.** `test_bfloat16_marks_read_as_data`.

**Cost.** None.
