# retried_add_of_grid_conflicts

**Found by** a model, testing 0.6.0.

**How it showed.** The draft's own retry got `conflict`.

**Cause.** It took another path than a put, which knew nothing of fixed arrays.

**Fix.** The cut is made inside `Save`, which both use. [Fixed parts](../fixed-parts.md).

**Test.** `test_retried_add_of_grid_conflicts`.

**Cost.** None.
