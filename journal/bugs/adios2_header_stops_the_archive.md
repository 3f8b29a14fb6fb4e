# adios2_header_stops_the_archive

**Found by** a model, testing the archive. `archive_stops_at_adios2_header` is the same bug.

**How it showed.** The archive stopped for good when an attribute grew, or a variable came or went.

**Cause.** It took the plugin's two arrays of metadata for fields.

**Fix.** They get no variables. Each step's line in the log has the header's bytes, since those are the only copy of
most attributes. It has the list of blocks too, unless the plugin says that no array is local. A folder that already has
them as variables goes on as it began.

**Test.** `test_adios2_header_stops_the_archive`.

**Cost.** The log grows by twice those bytes in each step.
