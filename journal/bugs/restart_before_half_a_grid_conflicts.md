# restart_before_half_a_grid_conflicts

**Found by** a model, testing 0.6.0.

**How it showed.** A rank died between two puts of fixed arrays and restarted at an earlier step. Its unsealed step got `conflict`.

**Cause.** A seal tried all of its fixed pieces or none.

**Fix.** It brings those that the ledger does not list. [Fixed parts](../fixed-parts.md).

**Test.** `test_restart_before_half_a_grid_conflicts`.

**Cost.** None.
