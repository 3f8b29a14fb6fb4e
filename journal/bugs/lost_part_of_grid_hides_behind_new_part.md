# lost_part_of_grid_hides_behind_new_part

**Found by** a model, testing 0.6.0.

**How it showed.** One rank omitted its part while another gained a tile of land, and the step opened with fill values.

**Cause.** Only each array's totals were compared.

**Fix.** Cells and values are also counted in 64 bands, over all fixed arrays together. [Fixed parts](../fixed-parts.md) has the options.

**Test.** `test_lost_part_of_grid_hides_behind_new_part`.

**Cost.** Up to 64 counts in each commit of an attempt's first step, and 1 KiB in the stream's record. A loss still hides if the same restart gains as much in each band that it touches.
