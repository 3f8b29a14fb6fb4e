# each_waiting_stream_deals_all_memory_anew

**Found by** a model, testing the limits.

**How it showed.** With 1,000 streams whose steps did not all fit, a step cost the nodes 8 to 50 times as much as when they
did. With 4,000, every node stopped for a minute at a time.

**Cause.** A deal of memory walks all streams. Every entry made one, and more for each step that it admitted or tried in
vain. The history made another for each step that began to wait, and so did the words of each held put.

**Fix.** With over 256 streams, only some entries deal, each a bounded number of times. A step that its stream has a grant
for needs no deal, and neither do causes and words. See [the design](../work-at-the-limits.md#deals).

**Test.** tests/bugs/limits/test_each_waiting_stream_deals_all_memory_anew.py, `WorkOfCalls` and `ManyStreams`.

**Cost.** Among so many streams, in short memory, a step with no grant waits up to 0.1 ms for each stream, or 50 ms. The
holders that a put's message lists may be a moment old, and its cause is an estimate. `sluice status` is exact.
