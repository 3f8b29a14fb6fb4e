# view_copied_through_stdio_is_freed

**Fixed.**

**Found by** a model, testing the fix of `opened_view_is_copied_and_freed`.

**How it showed.** After an open, `bzip2 -c {file}` still freed the step and kept nothing.

**Cause.** The C library's `fread` does not go through the `read` that the preloaded library stands before.

**Fix.** It stands before `fread` too. See [Accounts and views in the netCDF layer](../netcdf-accounts-and-views.md).

**The price.** One comparison of 18 bytes in each `fread` of a launch's processes.

**Test.** `test_view_copied_through_stdio_is_freed`.
