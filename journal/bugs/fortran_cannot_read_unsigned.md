# fortran_cannot_read_unsigned

**Found by** a model, testing the client libraries.

**How it showed.** Fortran could not get a `uint8` array, such as any that `sluice put` makes, nor put one.

**Cause.** A piece took its type from its kind, and Fortran has no unsigned kinds.

**Fix.** `put`, `get` and `sluice_piece` take `unsigned=.true.`, with integers of the same width, and an unsigned array takes such a fill value. Accepting the signed type unasked was the other option. It would have turned a refusal into 200 read as -56, with no word.

**Test.** `test_fortran_cannot_read_unsigned`, whose program gained the argument, and which still checks that a plain get is refused.

**Cost.** None.
