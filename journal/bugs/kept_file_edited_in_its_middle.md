# kept_file_edited_in_its_middle

**Found by** a model that tested 0.6.0.

**How it showed.** A restart missed an outside edit that was over 256 KiB from both ends of a kept file.

**Cause.** Only the length and the ends were compared.

**Fix.** The time of its last change is noted at the close, and a digest of all of it as the program ends. An edit after a crash with the file open is still missed. See [the design](../netcdf-notes.md#kept-files).

**Test.** The tests of kept files in tests/netcdf/test_safety.py.

**Cost.** A program reads up to 1 GiB of its kept files as it ends.
