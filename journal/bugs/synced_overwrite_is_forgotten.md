# synced_overwrite_is_forgotten

**Found by** a model that tested the new account of written values.

**How it showed.** Under `complete = next`, a restart wrote the last record again, synced and was killed. The next leg appended behind the first run's values, with exit code 0.

**Cause.** A record that a step holds was taken to owe nothing, though that step was the one to be replaced.

**Fix.** The file's arrears name the first such record, and a leg that goes on behind it is refused.

**Test.** [test_synced_overwrite_is_forgotten.py](../../tests/bugs/netcdf/test_synced_overwrite_is_forgotten.py).

**Cost.** None.
