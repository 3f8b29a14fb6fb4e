# stub_is_refused_once_next_leg_has_another_archive

**Found by** a model that tested 0.6.0.

**How it showed.** A first job's stub could no longer be read once a second job had another archive.

**Cause.** The archive was compared with the stream's last note.

**Fix.** Each leg names its archive, and rows are known by their fingerprints. See [the design](../netcdf-notes.md#stubs).

**Test.** [test_stub_is_refused_once_next_leg_has_another_archive.py](../../tests/bugs/netcdf/test_stub_is_refused_once_next_leg_has_another_archive.py).

**Cost.** None.
