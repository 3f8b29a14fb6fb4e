# output_file_is_a_link

**Found by** a model that tested 0.6.0.

**How it showed.** The stub took the place of a link, and the link's target kept an earlier run's results.

**Cause.** Only the folder's links were resolved.

**Fix.** The pattern is matched against the given name, and the last link is then followed, unless it leads to something that is no file. See [the design](../netcdf-notes.md#stubs).

**Test.** [test_output_file_is_a_link.py](../../tests/bugs/netcdf/test_output_file_is_a_link.py).

**Cost.** The stream and its archive are now named after the target.
