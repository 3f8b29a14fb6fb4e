# missing_kept_file_is_called_changed

**Found by** a model that tested 0.6.0.

**How it showed.** Opening a kept file that had been moved away gave `NC_EIO`, and failed the launch.

**Cause.** Its stub was found without a look at the file.

**Fix.** A stub beside no file is no stub. See [the design](../netcdf-notes.md#kept-files).

**Test.** [test_missing_kept_file_is_called_changed.py](../../tests/bugs/netcdf/test_missing_kept_file_is_called_changed.py).

**Cost.** None.
