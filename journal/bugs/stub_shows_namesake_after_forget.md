# stub_shows_namesake_after_forget

**Found by** a model that tested 0.6.0.

**How it showed.** After `sluice forget`, a stub gave the values of another run that had taken its stream's name.

**Cause.** Any stream of the notes' cluster counted as theirs.

**Fix.** A step is read only if it has the noted fingerprint, and each leg notes the stream's life. See [the design](../netcdf-notes.md#stubs).

**Test.** [test_stub_shows_namesake_after_forget.py](../../tests/bugs/netcdf/test_stub_shows_namesake_after_forget.py).

**Cost.** None.
