# empty_text_array_exhausts_export

**Fixed.** **Found by** a model, by reading the code.

**How it showed.** An export took 106 GB at an array of text with an axis of length 0.

**Cause.** `ForEachPoint` never ended for an empty box.

**Fix.** It visits nothing. Empty arrays of eight types then passed through export, import, archives, means, `convert` and xarray.
A view refuses them by name, since only its one unlimited dimension can be empty.

**Tests.** `tests/bugs/export/test_empty_text_array_exhausts_export.py` and `tests/bugs/datasets/test_empty_arrays.py`.
