# wrapped_iterator_puts_nothing

**Found by** a model, testing the Python package.

**How it showed.** A generator of pieces was wrapped as by a progress bar, and its put was repeated after `backpressure`. The repeat sealed the step with nothing in it.

**Cause.** [Used iterators were remembered](repeated_iterator_puts_nothing.md), but the wrapper is no iterator.

**Fix.** Pieces and names must be a sequence or a mapping. Anything else is refused before any of it is drawn.

**Test.** `test_wrapped_iterator_puts_nothing`.

**Cost.** A program that passes a generator, a set or `dict.keys()` must wrap it in `list`.
