# Steps that were put out of order stalled their import

**Found by:** a model, reading the code.

**How it showed:** Steps 2, 3, 0 and 1 were put under a queue limit of 2. Their import waited at step 2 for step 0 to be released.

**Cause:** A queue limit counts only earlier steps, so that a late one is never shut out. A stream can thus hold more than its limit, but not if its steps
come in order, as an import's do.

**Fix:** Queue limits do not hold imported steps. An export has only what its cluster held.

**Test:** `test_queue_limit_stalls_import` in `tests/bugs/export/test_full_clusters.py`.

**Cost:** None.
