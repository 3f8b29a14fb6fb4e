# refused_put_leaves_its_shared_value

**Found by** a model, testing 0.6.0.

**How it showed.** A put with a fixed and a shared array got `overlap`, and readers got its shared value.

**Cause.** The client tried the put's other parts by themselves, and only withheld their boxes' bytes.

**Fix.** Only puts that the ledger lists go first, and the shared values go with the last. [Fixed parts](../fixed-parts.md).

**Test.** `test_refused_put_leaves_its_shared_value`.

**Cost.** None.
