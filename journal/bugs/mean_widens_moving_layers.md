# mean_widens_moving_layers

**Fixed.**

**Found by** a model, working through reports about other tools.

**How it showed.** Layers of 10 m that move with the tide had mean bounds of 14 m, which overlapped.

**Cause.** The fix for [mean_averages_time_bounds](mean_averages_time_bounds.md) took the span of all bounds, and not only of a time's.

**Fix.** Other bounds are averaged. See [An archive's times, places and signs](../archive-coordinates.md).

**The price.** Rows that 0.5.0 has finished stay as they are.

**Test.** `test_mean_widens_moving_layers` and `test_means_of_0_5_0_go_on`.
