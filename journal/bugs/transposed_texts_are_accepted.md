# transposed_texts_are_accepted

**Found by** a model, testing 0.6.0.

**How it showed.** A `DataArray` of texts with the axes (x, y) went into an array of (y, x, letters), and was read mirrored.

**Cause.** The Python binding returned the letters before it had read the axes' names.

**Fix.** It reads them first, and adds one without a name for the letters.

**Test.** `test_transposed_texts_are_accepted`.

**Cost.** None.
