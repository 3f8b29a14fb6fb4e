# adios2_archive_of_0_4_cannot_go_on

**Found by** a model, testing the fixes of the clients and the archive.

**How it showed.** After an upgrade, the archive of an unchanged ADIOS2 model stopped with "has changed its units".

**Cause.** The plugin now declares attributes that the folder's first step lacked.

**Fix.** A folder that has variables for the plugin's own arrays is from before that, and overlooks new attributes. It
still refuses a new mark if it reduces, since its earlier means have taken that number for data.

**Test.** `test_adios2_archive_of_0_4_cannot_go_on`.

**Cost.** A folder that was begun with `--arrays` cannot be told so, and must be continued in another.
