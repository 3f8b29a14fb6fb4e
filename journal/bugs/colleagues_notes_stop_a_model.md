# colleagues_notes_stop_a_model

**Fixed.**

**Found by** a model, testing with two accounts.

**How it showed.** A second account could not run a model in a common folder.

**Cause.** All accounts used one `.sluice-netcdf`.

**Fix.** A second account gets `.sluice-netcdf-UID`, and keeps to that. See [Accounts and views in the netCDF layer](../netcdf-accounts-and-views.md).

**The price.** None.

**Test.** `test_colleagues_notes_stop_a_model`.
