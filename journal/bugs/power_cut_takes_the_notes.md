# power_cut_takes_the_notes

**Found by** a model that tested 0.6.0.

**How it showed.** After a power cut the next leg went on at step 2 of 4, and with `--replace` took two records out of the archive.

**Cause.** Nothing synced the notes, the stub, the skeleton or their folders.

**Fix.** A sync or close that saves a record syncs all of them, and a leg's entry is synced before its first put. See [the design](../netcdf-notes.md#the-notes).

**Test.** [test_power_cut_takes_the_notes.py](../../tests/bugs/netcdf/test_power_cut_takes_the_notes.py).

**Cost.** About 3 ms for each sync with 1,024 tiles, and 6 ms for each dated file.
