# stub_shows_renamed_variable_as_missing

**Found by** a model that tested 0.6.0.

**How it showed.** The records from before a variable was renamed read as missing.

**Cause.** They were looked up by the present name.

**Fix.** The notes keep each record's names, once for each set of them. See [the design](../netcdf-notes.md#stubs).

**Test.** [test_stub_shows_renamed_variable_as_missing.py](../../tests/bugs/netcdf/test_stub_shows_renamed_variable_as_missing.py).

**Cost.** None.
