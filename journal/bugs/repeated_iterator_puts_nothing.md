# repeated_iterator_puts_nothing

**Found by** a model, reading the Python package as a tester of the clients.

**How it showed.** A `put` of a generator of pieces timed out. Repeating it, as the manual advises, succeeded and sealed the rank's part
with nothing in it, so readers got the fill value. A repeated `read_into` succeeded with nothing read, as did `read` and `to_xarray` with an iterator of names.

**Cause.** The first call had used the iterator up.

**Fix.** An iterator is remembered from the start of its call until that succeeds, and is refused meanwhile. Keeping its pieces for the repeat would not
help if the iterator itself had raised halfway. Refusing empty iterators would refuse a rank that has no pieces.

**Since 0.4.0** that fix is gone, because it missed [wrappers](wrapped_iterator_puts_nothing.md). No iterator is taken.

**Test.** `test_iterables.py`, in bindings/python/tests.
