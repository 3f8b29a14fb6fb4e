# refused_run_leaves_its_grid

**Open.** **Found by** a model, testing the fixes of puts. No release had this.

**How it showed.** A run died within a step. A wrong relaunch put another grid there, and was then refused. The first run, continued under its name, got `conflict` until a rewind. Nothing was lost or wrong.

**Cause.** A put of fixed pieces alone [may enter another run's step](relaunch_puts_grid_before_its_repeats.md), and a put cannot be withdrawn.

**Why it stays.** To refuse that put would refuse every right relaunch that gives its grid first, which is the commoner case.

**Test.** `test_refused_run_leaves_its_grid`.
