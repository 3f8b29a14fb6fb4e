# reader_iterator_ends_after_timeout

**Found by** a model, testing the Python package.

**How it showed.** A program kept `enumerate(reader)`, and went on with it after a timeout. The loop ended with no error after 2 of 6 steps.
A new `zip` of two readers, made after the second had timed out, paired different steps.

**Cause.** The iterator was a generator, which is finished once it has raised, and a reader gave each step only once.

**Fix.** The iterator is a class, and [a new loop begins with what earlier ones left](../releasing-in-python.md#repeating-a-loop).

**Test.** `test_loops.py`, in bindings/python/tests.

**Cost.** After a `break`, the reader keeps that step pinned until its next loop, or until it is closed or dropped.
