# dataarray_put_transposed

**Found by** a model, testing the connectors.

**How it showed.** A rank put a square `DataArray` with its axes swapped, and no declaration. It was acknowledged, and read transposed. An
`xarray.Variable` was never checked.

**Cause.** Python compared the names only when it had the declaration in hand.

**Fix.** A piece carries its axes' names down to where every piece is checked against the step's declaration. Asking for the declaration
first would have made `start_put` wait, and refusing such puts would have broken right programs. Any declared name at another place is
refused now, not only a permutation.

**Test.** `test_dataarray_put_transposed`.

**Cost.** `start_put` reports it from `wait`, and not at once. A piece is 24 bytes larger.
