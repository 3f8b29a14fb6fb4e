# xarray rounds an archive's large integers that have their own mark

**Fixed.** The tests are in `tests/bugs/archive/test_archive_rounds_marked_integers.py`.

An `int64` array with a `_FillValue` or a fill value was read as float64, so 2^60 + 1 lost its last bits, even with nothing missing. So did an axis's coordinate, such as cell numbers.

The archive now moves such marks to `sluice_missing_value` when the first large value comes, [as an export does](../what-xarray-misreads.md), and says so. It asks for no option, since the
model chose those numbers, and a job that ran on 0.5.0 would otherwise stop. A time keeps its marks, which would be shown as dates.

Chunks whose rows all lack the array had no file, which Zarr leaves undefined once there is no fill value. They are now written then, wherever they lie. A folder of 0.5.0 changes with its next large value.
