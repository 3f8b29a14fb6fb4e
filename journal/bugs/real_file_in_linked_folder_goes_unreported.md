# real_file_in_linked_folder_goes_unreported

**Fixed.**

**Found by** a model, testing restarts.

**How it showed.** A model appended to a matching real file, and nothing was said.

**Cause.** Only a search below the launch's folder looked for such files.

**Fix.** The layer notes each matching real file that it lets through for writing, with its size and time. The launch fails if those have changed. See [What a launch must prove](../netcdf-launch.md).

**The price.** None.

**Test.** `test_real_file_in_linked_folder_goes_unreported`.
