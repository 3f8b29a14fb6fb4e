# later_step_lacks_grid_of_timed_out_put

**Found by** a model, testing 0.6.0.

**How it showed.** A model started a put for each fixed array, and then its next step. The first ones timed out in the writer's line, and the next step opened with fill values.

**Cause.** A put behind another was noted only when its turn came.

**Fix.** Fixed pieces are copied as their call arrives, and what a seal brings is decided in its turn. [Fixed parts](../fixed-parts.md).

**Test.** `test_later_step_lacks_grid_of_timed_out_put`.

**Cost.** None.
