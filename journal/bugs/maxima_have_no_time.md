# maxima_have_no_time

**Fixed.**

**Found by** a model, using the archive as a climate scientist would.

**How it showed.** With only `--max 24`, the store had no `time`, and `time_bnds_max` gave the day's last hour.

**Cause.** Every array got the same statistics.

**Fix.** Coordinates always get a mean, and bounds nothing else. See [An archive's times, places and signs](../archive-coordinates.md).

**The price.** A folder that an earlier release began keeps its variables.

**Test.** `test_maxima_have_no_time` and `test_adios2_time_keeps_its_bounds`.
