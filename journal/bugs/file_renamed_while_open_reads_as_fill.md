# file_renamed_while_open_reads_as_fill

**Found by** a model that tested 0.6.0.

**How it showed.** A file that was renamed before its close read as fill values, and its old name came back.

**Cause.** The stub was replaced by its path.

**Fix.** It is changed in place, through its descriptor. See [the design](../netcdf-notes.md#stubs).

**Test.** [test_file_renamed_while_open_reads_as_fill.py](../../tests/bugs/netcdf/test_file_renamed_while_open_reads_as_fill.py).

**Cost.** A descriptor for each open file, while they are plenty.
