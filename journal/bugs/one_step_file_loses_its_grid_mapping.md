# one_step_file_loses_its_grid_mapping

**Fixed.** **Found by** a model, with public files and reports of other tools.

**How it showed.** A rotated grid passed for a plain one in the archive of a file with no unlimited dimension.

**Cause.** The grid mapping is never written, and an array of which nothing was put was not archived unless it was fixed.

**Fix.** An archive keeps every variable of a netCDF file, and any grid mapping. The steps that did not write it are logged as
lacking it, so means count as before.

**Tests.** `tests/bugs/datasets/test_one_step_file_loses_its_grid_mapping.py`.
