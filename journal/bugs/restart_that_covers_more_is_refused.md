# restart_that_covers_more_is_refused

**Found by** a model that tested 0.6.0.

**How it showed.** It was refused on every try, with no advice.

**Cause.** Digests of what was written were compared for equality.

**Fix.** Each variable is compared by itself, and a refusal gives the `sluice rewind` that lifts it. See [coverage](../netcdf-records.md#written-values-never-become-fill).

**Test.** [test_restart_that_covers_more_is_refused.py](../../tests/bugs/netcdf/test_restart_that_covers_more_is_refused.py).

**Cost.** None.
