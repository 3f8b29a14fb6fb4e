# long_fill_value_becomes_data

**Found by** a model, testing values and precision.

**How it showed.** With `fill=-999999999.0` on a convertible float32 array, land was stored beside the fill value.

**Cause.** The declaration keeps only the float32, whose shortest digits are another number.

**Fix.** Python refuses such a fill value, and names the attribute to add. The other languages never see the float64.

**Test.** `test_long_fill_value_becomes_data`.

**Cost.** Such a program must add `_FillValue`.
