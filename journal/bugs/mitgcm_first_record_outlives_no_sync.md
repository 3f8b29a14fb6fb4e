# mitgcm_first_record_outlives_no_sync

**Found by** a model that tested 0.6.0.

**How it showed.** MITgcm synced its first record and was killed. The record was gone, and the next leg succeeded without it.

**Cause.** That record waits for the second, since MITgcm defines its variables as it goes, and a sync passed over it.

**Fix.** A sync keeps it on disk, and `sluice run` sends it if the model dies. See [the design](../netcdf-records.md#mitgcms-first-record).

**Test.** [test_mitgcm_first_record_outlives_no_sync.py](../../tests/bugs/netcdf/test_mitgcm_first_record_outlives_no_sync.py), and the tests of first records in tests/netcdf/test_records.py.

**Cost.** The first record of each such file is written to disk once, with an `fdatasync` at each of its syncs.
