# to_xarray_fails_on_text_coordinate

**Fixed.** **Found by** a model, by reading the code.

**How it showed.** `to_xarray` raised `MissingDimensionsError` for `char station(station, letters)`.

**Cause.** The Dataset was made before the letters were joined.

**Fix.** The variables are decoded first, as in the engine.

**Tests.** `tests/bugs/datasets/test_to_xarray_fails_on_text_coordinate.py`.
