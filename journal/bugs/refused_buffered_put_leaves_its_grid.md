# refused_buffered_put_leaves_its_grid

**Found by** a model, testing 0.6.0.

**How it showed.** A buffered put with no declaration was refused for its size, and readers got its fixed values.

**Cause.** Its pieces were noted through a copy of the call, which its ending did not see.

**Fix.** Every put settles in one place. [Fixed parts](../fixed-parts.md).

**Test.** `test_refused_buffered_put_leaves_its_grid`.

**Cost.** None.
