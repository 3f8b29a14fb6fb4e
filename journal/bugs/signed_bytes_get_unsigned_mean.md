# signed_bytes_get_unsigned_mean

**Found by** a model, following up leads.

**How it showed.** The mean of -2 and 4 was 129.

**Cause.** The archive knew `_Unsigned` only as "true".

**Fix.** `TypeAsRead` serves both directions, and the archive does not widen such an array. An export still widens it
without its sign if it has holes, since its checksums are of those bytes.

**Test.** `test_signed_bytes_get_unsigned_mean`.

**Cost.** None.
