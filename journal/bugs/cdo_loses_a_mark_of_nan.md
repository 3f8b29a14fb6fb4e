# cdo_loses_a_mark_of_nan

**Fixed.** **Found by** a model, with public files and reports of other tools.

**How it showed.** `cdo fldsum` of an archive gave NaN for a field whose `missing_value` or `_FillValue` was NaN.

**Cause.** NaN is no stored mark, so the netCDF form erased those attributes and named another mark, but left the NaNs.

**Fix.** A file's variable keeps its attributes and values as they are, in [one layout](../the-models-own-file.md). Where a mark
must be added, NaNs that the model called missing become that mark.

**Tests.** `tests/bugs/datasets/test_cdo_loses_a_mark_of_nan.py`.
