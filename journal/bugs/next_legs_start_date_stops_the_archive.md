# next_legs_start_date_stops_the_archive

**Fixed.** **Found by** a model, with public files and reports of other tools.

**How it showed.** ROMS's `dstart` stopped the archive at the second leg.

**Cause.** Every date of one number counted as a coordinate, even a fixed one.

**Fix.** A fixed array may have editions unless another array names it.

**Tests.** `tests/bugs/datasets/test_next_legs_start_date_stops_the_archive.py`.
