# later_file_omits_fixed_variable

**Found by** reading the netCDF layer beside the rule against [holes after a rewind](../fixed-arrays.md#holes-after-a-rewind).

**How it showed.** A model wrote its mask only into the first of its dated files, which netCDF allows. The second file failed with `conflict`, and took the model with it.

**Cause.** The layer left a variable that was never written as a hole. Other fixed values begin a new attempt, and the ledger then took that hole for a part that was lost.

**Fix.** The layer puts the fill value, as it already did for the large variables of a shared file. Tiles share edges and copies, where one's fill could take the place of another's values. So for them it is open.

**Test.** `test_only_the_first_dated_file_has_the_mask`, and `test_only_the_first_leg_of_tiles_has_the_mask` for the open case.

**Cost.** A fixed variable that is never written is sent with every step, like any other.
