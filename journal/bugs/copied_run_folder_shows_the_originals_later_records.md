# copied_run_folder_shows_the_originals_later_records

**Found by** a model that tested 0.6.0.

**How it showed.** The stub in a copy of a run's folder gave the values of a later experiment in the original.

**Cause.** It followed the absolute paths in it, and nothing told one leg's records from another's.

**Fix.** It uses the skeleton, notes and archive that lie beside it, and reads only steps with the noted fingerprints. See [the design](../netcdf-notes.md#stubs).

**Test.** [test_copied_run_folder_shows_the_originals_later_records.py](../../tests/bugs/netcdf/test_copied_run_folder_shows_the_originals_later_records.py).

**Cost.** None.
