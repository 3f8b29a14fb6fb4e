# variable_added_after_first_shared_record

**Found by** a model that tested 0.6.0.

**How it showed.** Every later sync gave `NC_EIO`.

**Cause.** The first record of a shared file waits, so it gained the new variable and was no longer whole.

**Fix.** A record that was whole before a definition is complete once a later one is whole. To send it sooner would refuse scripts that define and write one variable after another.

**Test.** [test_variable_added_after_first_shared_record.py](../../tests/bugs/netcdf/test_variable_added_after_first_shared_record.py).

**Cost.** None.
