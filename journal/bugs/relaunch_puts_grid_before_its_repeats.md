# relaunch_puts_grid_before_its_repeats

**Found by** drawn restarts within a step, under new names, with fixed arrays.

**How it showed.** A run was killed within a step. The next one, of another name, began there and gave its grid first, as models do. It got `conflict`, though all its
values were the same. Nothing was lost or wrong.

**Cause.** A run may add nothing to another's step until it has repeated that one's puts. The first run would have brought the grid in its seal, so the second's put of it was new.

**Fix.** A draft promises nothing before its seal, so it leaves such an add to the seal. The gateway makes this refusal before any bytes are sent, which tells it from other
values in the same place. A put would be acknowledged without being saved, so that case is open.

**Test.** `test_relaunched_draft_adds_its_grid_before_its_repeats`, and `test_relaunch_puts_grid_before_its_repeats` for the open case.
