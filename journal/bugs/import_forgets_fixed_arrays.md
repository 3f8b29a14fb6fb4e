# import_forgets_fixed_arrays

**Found by** a model, testing 0.6.0.

**How it showed.** After an export with no unread step, an import and a rewind, a rank that omitted its part of the grid got no error, and readers got fill values.

**Cause.** The portable record left out `Stream::fixed`.

**Fix.** It travels, with its attempt.

**Test.** `test_import_forgets_fixed_arrays`.

**Cost.** Up to 1 KiB in a stream's record, and 16 bytes for each fixed array.
