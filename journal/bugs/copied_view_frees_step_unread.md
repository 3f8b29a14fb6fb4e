# copied_view_frees_step_unread

**Fixed.**

**Found by** a model, using `sluice work --netcdf`.

**How it showed.** `cp {file} kept.nc` freed every step, and kept files with no values.

**Cause.** A step was released on the exit code alone.

**Fix.** A view has a receipt, which the layer renames when it opens the view, and again if a read fails. Without the right one the command has failed, under `sluice run` too. See [Accounts and views in the netCDF layer](../netcdf-accounts-and-views.md).

**The price.** A command that passes over a step must still open its file.

**Test.** `test_copied_view_frees_step_unread`.
