# ranks_with_other_modes_hang

**Fixed.**

**Found by** a model, running PnetCDF's own tests under the layer.

**How it showed.** `header_consistency`, whose ranks create a file with different modes, never ended.

**Cause.** PnetCDF then creates the file, and gives an error to all ranks but the first. Those left the layer, and the first waited for them.

**Fix.** The ranks compare their modes first, and all are refused.

**The price.** One reduction for each opening of a shared file.

**Test.** `test_ranks_with_other_modes_hang`.
