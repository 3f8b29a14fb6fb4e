# xarray_opens_missing_time_as_epoch

**Open,** in xarray. It is what remains of [missing_time_reads_as_epoch](missing_time_reads_as_epoch.md).

**Found by** a model, trying a lead with a current xarray and cftime.

**How it shows.** An archive or an export has float times in a calendar that needs cftime, such as `360_day`. When xarray opens the store itself, a
missing time reads as the date that the units count from. The stored numbers are right, and `decode_times=False` shows them.

**Cause.** xarray 2026.9 does that to NaN wherever it decodes to cftime's dates, also without Sluice.

**Fix.** None here, since no code of Sluice runs in that read. `to_xarray` is not affected.

**Test.** None. Debian's xarray does not show it: with Debian's cftime 1.6.2, a NaN raises `ValueError` in `360_day` and in `noleap`. Neither of the
tests' other Pythons has both cftime and Zarr.
