# negative_zero_fill_hides_zeros

**Found by** a model, testing missing values.

**How it showed.** With a fill value of -0.0, exports and archives showed every zero as missing.

**Cause.** They tested the fill value's bytes for zero, where statistics and Python tested its number.

**Fix.** All of them ask `packing::FillIsMark`.

**Test.** `test_negative_zero_fill_hides_zeros`.

**Cost.** An archive that 0.4.0 began with such an array takes no more steps.
