# xarray_opens_missing_time_as_epoch

It is what remained of [missing_time_reads_as_epoch](missing_time_reads_as_epoch.md).

**Found by** a model, trying a lead with a current xarray and cftime.

**How it showed.** An archive or an export had float times in a calendar that needs cftime, such as `360_day`. When xarray opened the store itself, a
missing time read as the date that the units count from. The stored numbers were right.

**Cause.** xarray 2026.9 does that to NaN wherever it decodes to cftime's dates, also without Sluice.

**Fix.** No code of Sluice runs in that read, so the store keeps xarray from decoding such an array. See [What xarray misreads](../what-xarray-misreads.md).

**Tests.** `test_xarray_opens_missing_time_as_epoch`, and `test_archived_rows_that_lack_a_time`.
