# manuals_netcdf_makes_cdo_average_two_days

**Fixed.**

**Found by** a model, using the archive as a climate scientist would.

**How it showed.** After `to_netcdf`, `cdo daymean` gave one mean for two days.

**Cause.** CDO takes the first axis's coordinate, `step`, for the time. The manual said only that xarray can convert the store.

**Fix.** The manual gives a conversion that CDO reads rightly. No attribute in the store could do that. See [An archive's times, places and signs](../archive-coordinates.md).

**The price.** A plain `to_netcdf` still misleads CDO, which warns.

**Test.** `test_manuals_netcdf_makes_cdo_average_two_days`.
