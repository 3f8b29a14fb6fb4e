# sparse_array_exhausts_the_archive

**Found by** a model, testing the operator's tools.

**How it showed.** For 8 bytes in an array of 2^56 elements, the archive grew until it was killed.

**Cause.** It lists every tile of the shape.

**Fix.** An array does not fit if it has over a million tiles, and under 1 KiB of values for each. The message advises
`--arrays`.

**Test.** `test_sparse_array_exhausts_the_archive`.

**Cost.** Such arrays can be exported, but not archived. Smaller sparse ones still cost by their shape.
