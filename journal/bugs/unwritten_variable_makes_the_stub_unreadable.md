# unwritten_variable_makes_the_stub_unreadable

**Found by** a model that tested 0.6.0.

**How it showed.** `ncra` failed on the stub with "has no array that fits".

**Cause.** An archive lacks an array of which nothing was put, and the stub asked for it.

**Fix.** The record's note says that it has nothing of that variable. Notes of 0.6.0 do not.

**Test.** [test_unwritten_variable_makes_the_stub_unreadable.py](../../tests/bugs/netcdf/test_unwritten_variable_makes_the_stub_unreadable.py).

**Cost.** None.
