# copied_stub_reads_original_run

**Found by** a model that tested 0.6.0.

**How it showed.** The stub in a copy of a run's folder gave the values of a later experiment in the original.

**Cause.** It followed the absolute paths in it, and nothing told one leg's records from another's.

**Fix.** It uses the skeleton, notes and archive that lie beside it, and reads only steps with the noted fingerprints. See [the design](../netcdf-notes.md#stubs).

**Test.** [test_copied_stub_reads_original_run.py](../../tests/bugs/netcdf/test_copied_stub_reads_original_run.py).

**Cost.** None.
