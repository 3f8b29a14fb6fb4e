# refused_run_leaves_its_grid

**Found by** a model, testing the fixes of puts. No release had this.

**How it showed.** A run died within a step. A wrong relaunch put another grid there, and was then refused. The first run, continued under its name, got `conflict` until a rewind. Nothing was lost or wrong.

**Cause.** A put of fixed pieces alone [may enter another run's step](relaunch_puts_grid_before_its_repeats.md), and a put cannot be withdrawn.

**Fix.** To refuse every such put would refuse each right relaunch that gives its grid first. But the ledger has each rank's hash and count of cells in the last complete step, live or remembered. So it refuses the put that brings the rank to as many cells with another hash, or has another shared value. A hash of a part says nothing, so a wrong array still gets in if the rank gives further ones by later puts, or if no step is complete yet. Then the rewind that the refusal advises is needed.

**Test.** `test_refused_run_leaves_its_grid`. The one for a first step is expected to fail.

**Cost.** A pass over two steps' fixed puts, only for such a put of a second run.
