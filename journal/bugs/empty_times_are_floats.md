# empty_times_are_floats

**Found by** a model, testing the fix of [int_fill_misdecoded](int_fill_misdecoded.md), which caused it.

**How it showed.** A rank with no share of an integer time array got `float64`, where the others got `datetime64`.

**Cause.** The fix skipped decoding when there were no values, since xarray needs one to learn the type.

**Fix.** It decodes a zero for that.

**Test.** `test_empty_times_are_floats`.

**Cost.** None.
