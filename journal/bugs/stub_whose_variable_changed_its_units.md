# stub_whose_variable_changed_its_units

**Found by** a model that tested 0.6.0.

**How it showed.** No field of a stub could be read if a variable had changed its units or fill value between records.

**Cause.** All its steps were opened as one dataset, which has one form for each array.

**Fix.** Where that fails, each live step is opened by itself. See [the design](../netcdf-notes.md#stubs).

**Test.** `test_a_stub_whose_variable_changed_its_units` in tests/netcdf/test_reading.py.

**Cost.** None.
