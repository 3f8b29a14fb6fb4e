# stub_that_is_linked_back_is_refused

**Found by** a model, testing the fixes of the netCDF layer.

**How it showed.** Between two legs a script moved the stub to a folder of results, and left a link. The next leg was refused as a moved stub. No
release had this.

**Cause.** Since [links are followed](output_file_is_a_link.md), the stub's own path was compared only with the link's target.

**Fix.** The path that was opened counts too.

**Test.** `test_stub_that_is_linked_back_is_refused`.

**Cost.** None.
