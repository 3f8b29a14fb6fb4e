# passed_cut_off_step_comes_back

**Found by** a model, testing these fixes.

**How it showed.** In a group of two, the second rank got `incomplete` for an old, cut-off step at each restart. No release had this.

**Cause.** Only the first rank's `Next` [released that step](cut_off_step_stops_readers_for_good.md). The other's no longer found it.

**Fix.** A `Next` also releases such a step once its group has given it up.

**Cost.** None.

**Tests.** `test_passed_cut_off_step_comes_back`.
