# converted_file_renames_vertical_axis

**Fixed.** **Found by** a model, by following the manual.

**How it showed.** `ncwa -a z,x` left the axis `z_` of a converted file, and exited with 0.

**Cause.** The store renames an axis whose name a variable has, for xarray, and the converter wrote the store's names.

**Fix.** netCDF gets the model's names back, in [one layout](../the-models-own-file.md).

**Cost.** Debian 12's xarray cannot open such a file, just as it cannot open the model's own.

**Tests.** `tests/bugs/datasets/test_converted_file_renames_vertical_axis.py`.
