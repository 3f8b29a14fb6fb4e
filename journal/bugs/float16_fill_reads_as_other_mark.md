# float16_fill_reads_as_other_mark

**Found by** a model, testing the clients and connectors.

**How it showed.** With a `_FillValue` of 1e20 and a `missing_value` of 1e30, a float16 array gave 1e30 where 1e20 was
put.

**Cause.** Both are stored as 65504, and the last mark won as that was widened.

**Fix.** The first wins, as it does for float32.

**Test.** `test_float16_fill_reads_as_other_mark`.

**Cost.** None. Sixteen bits still cannot tell the two apart.
