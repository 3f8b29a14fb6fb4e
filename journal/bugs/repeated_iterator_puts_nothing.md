# repeated_iterator_puts_nothing

**Found by** a model, reading the Python package as a tester of the clients.

**How it showed.** A `put` of a generator of pieces timed out. Repeating it, as the manual advises, succeeded and sealed the rank's part
with nothing in it, so readers got the fill value. A repeated `read_into` succeeded with nothing read, as did `read` and `to_xarray` with an iterator of names.

**Cause.** The first call had used the iterator up.

**Fix.** An iterator is remembered from the start of its call until that succeeds, and is refused meanwhile. Keeping its pieces for the repeat would not
help if the iterator itself had raised halfway. Refusing empty iterators would refuse a rank that has no pieces.

**Test.** `test_repeated_iterator_puts_nothing`, `test_a_read_is_not_repeated_with_a_used_iterator` and `test_iterators_of_pieces_are_not_kept`.

**Cost.** A failed call's iterator lives until a later call that is given one. An object that only wraps an iterator, and is none itself, is not recognised.
