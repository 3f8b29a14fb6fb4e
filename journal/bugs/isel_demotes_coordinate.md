# isel_demotes_coordinate

**Found by** a model, testing the connectors.

**How it showed.** `to_xarray(isel={"depth": 1})` gave `depth` as a data variable, so `dataset + 273.15` changed it.

**Cause.** xarray knows a coordinate by its dimension, which the integer had taken away.

**Fix.** Every array that is named after a declared dimension is made a coordinate.

**Test.** `test_isel_demotes_coordinate`.

**Cost.** None.
