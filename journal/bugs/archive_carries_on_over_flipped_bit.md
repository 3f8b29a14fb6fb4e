# archive_carries_on_over_flipped_bit

**Found by** a model, testing the operator's tools.

**How it showed.** A flipped bit in a growing chunk became a wrong value, and the next run exited with 0.

**Cause.** Chunks had no checksums.

**Fix.** Each block is followed by one, in a gap that Blosc skips. A process checks the earlier rows of a chunk before
it first adds to it.

**Test.** `test_archive_carries_on_over_flipped_bit`.

**Cost.** 8 bytes a block. Rows that 0.4.0 wrote have no checksum, and nothing checks a chunk that is full.
