# sync_passes_over_filled_records

**Found by** a model that tested 0.6.0.

**How it showed.** Two synced records were gone after an abort.

**Cause.** The fill only began the record, which was then never whole.

**Fix.** A variable that was filled and then written is whole at a sync. See [coverage](../netcdf-records.md#written-values-never-become-fill).

**Test.** [test_sync_passes_over_filled_records.py](../../tests/bugs/netcdf/test_sync_passes_over_filled_records.py).

**Cost.** A program that fills, writes a part, syncs and writes more of the same record needs `complete = next`.
