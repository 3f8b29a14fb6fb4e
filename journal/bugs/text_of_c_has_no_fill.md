# text_of_c_has_no_fill

**Found by** a model, testing 0.6.0.

**How it showed.** Short names that C had put could not be read, and a rank in Python got `conflict`.

**Cause.** Only the Python and Fortran bindings added the fill value.

**Fix.** The client adds it to every declaration but an import's.

**Test.** `test_text_of_c_has_no_fill`.

**Cost.** Such a declaration differs from what 0.6.0 made of it. An unfinished step of 0.6.0 must be finished without a declaration, and fixed text needs a rewind.
