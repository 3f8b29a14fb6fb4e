# ranks_read_zeros_from_single_step_stub

**Found by** a model that tested 0.6.0.

**How it showed.** Ranks read 0 where the file had 7, and holes that they left became zeros, with exit code 0.

**Cause.** Ranks took every fixed variable from the skeleton, but one process stores nothing there for a file that is one step, not even fill values.

**Fix.** The file knows which variables its skeleton lacks. Ranks read those from the step. If they open an unsent file to write, they first fill them.

**Test.** [test_ranks_read_zeros_from_single_step_stub.py](../../tests/bugs/netcdf/test_ranks_read_zeros_from_single_step_stub.py).

**Cost.** One write of those variables, in that rare case.
