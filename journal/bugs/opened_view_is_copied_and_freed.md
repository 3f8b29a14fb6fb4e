# opened_view_is_copied_and_freed

**Fixed.**

**Found by** a model, testing the fix of `copied_view_frees_step_unread`.

**How it showed.** A script that named its copy after the step's time, which CDO told it, still freed every step.

**Cause.** The receipt showed only that the view had been opened.

**Fix.** The preloaded library stands before the calls that copy a file. On a view they fail, and so does the command. See [Accounts and views in the netCDF layer](../netcdf-accounts-and-views.md).

**The price.** One comparison of 18 bytes in each `read` and `fread` of a launch's processes. A static program's copy, or one through `mmap`, is seen only if nothing opened the view.

**Test.** `test_opened_view_is_copied_and_freed` and `test_no_way_to_keep_a_views_bytes_frees_its_step`.
