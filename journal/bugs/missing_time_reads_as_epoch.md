# missing_time_reads_as_epoch

**Found by** a model, trying a lead with a current xarray and cftime.

**How it showed.** In the calendar `360_day`, `to_xarray` gave a hole, a `_FillValue` or a NaN among float times as the date that the units count
from.

**Cause.** xarray 2026.9 does that to NaN wherever it decodes to cftime's dates, also without Sluice. Debian's xarray raises instead.

**Fix.** `to_xarray` puts NaN back, as it does among integer times. A store that xarray opens itself
[needed another fix](xarray_opens_missing_time_as_epoch.md).

**Test.** `test_missing_time_reads_as_epoch`, which needs cftime beside a current xarray.

**Cost.** Times in such a calendar are read at once, also with `lazy`.
