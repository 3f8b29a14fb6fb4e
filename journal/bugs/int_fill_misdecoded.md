# int_fill_misdecoded

**Found by** a model, testing the connectors.

**How it showed.** Integer times with a fill value came rounded, `00:00:00.001` as `00:00:00.000999936`, and `_Unsigned` was ignored, so 200
came as -56.

**Cause.** The integers were made floats, to hold NaN, before xarray decoded them.

**Fix.** Such arrays are decoded by xarray as integers first, and then given NaN or NaT. Bounds take their units from their parent before
that. `longdouble` would hold the times, but newer xarray casts it to `float64`.

**Test.** `test_int_fill_misdecoded`.

**Cost.** A lazy dataset reads such times at once.
