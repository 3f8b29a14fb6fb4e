# fortran_signalling_fill_traps

**Found by** a model, looking for regressions.

**How it showed.** A signalling NaN as the fill value of a float32 array killed a model that traps.

**Cause.** `set_array` widened every such fill value, in case the array had 16 bits.

**Fix.** It leaves that of a float32 array alone.

**Test.** `test_fortran_signalling_fill_traps`.

**Cost.** None.
