# fill_value_makes_xarray_round

**Found by** a model, testing the clients and connectors.

**How it showed.** With a current xarray, a packed float16 array with a fill value read 273.35 as 273.25, and an int32
was unpacked in float32.

**Cause.** `to_xarray` masks values itself. Its encoding told xarray that they were widened already, and xarray no
longer saw that they had been integers.

**Fix.** The encoding is set after decoding, and wide integers are scaled by float64 attributes.

**Test.** `test_fill_value_makes_xarray_round`.

**Cost.** None.
