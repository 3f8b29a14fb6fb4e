# rotten_archive_gives_wrong_values

**Fixed.** **Found by** a model, by flipping bits.

**How it showed.** One flipped bit in a grid, or in a chunk's element size, gave wrong values with no error.

**Cause.** Only the blocks of growing chunks had checksums, and no header was checked.

**Fix.** The description has a checksum for each chunk that is stored once, and a header must agree with the description. A
checksum after the frame was rejected, since strict readers of Blosc may refuse it.

**Left.** The counts of steps and the bounds that the archive makes have no checksum. Nor has a grid of 0.6.0, until the archive
has compared and described it again.

**Tests.** `tests/bugs/datasets/test_rotten_archive_gives_wrong_values.py`.
