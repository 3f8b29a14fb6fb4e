# first_valid_range_masks_later_rows

**Fixed.** **Found by** a model, by reading the code.

**How it showed.** CDO took a whole day for missing, by the first day's `valid_range`.

**Cause.** A variable showed its first step's attributes.

**Fix.** A dataset whose rows share a range shows that one. Otherwise it shows none, and masks each row by its own. The log of
every release has them. Refusing the step would have stopped archives that work.

**Left.** The Zarr store shows the first step's range, which xarray does not apply. Invalid integers without a mark give
`conflict`.

**Tests.** `tests/bugs/datasets/test_first_valid_range_masks_later_rows.py`, and `test_changing_rows.py` beside it.
