# lone_valid_min_of_unsigned_bytes_is_ignored

**Fixed.** **Found by** a model, with public files and reports of other tools.

**How it showed.** A mean took in 10, though the `valid_min` of -106 meant 150.

**Cause.** Both readings were admitted, and the signed one admitted everything.

**Fix.** A lone bound that the type as read cannot hold has only the other reading.

**Tests.** `tests/bugs/datasets/test_lone_valid_min_of_unsigned_bytes_is_ignored.py`.
