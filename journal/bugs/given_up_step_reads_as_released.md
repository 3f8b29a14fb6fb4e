# given_up_step_reads_as_released

Also `given_up_step_called_freed`.

**Found by** a model, testing the ledger's rules.

**How it showed.** A rank opened by number a step that its group had given up, and got `already_freed`.

**Cause.** The give-up was sought only in the live and the three remembered steps.

**Fix.** The stream's list of ranks that are still to be told is consulted too.

**Test.** The scenario `a_group_gives_a_step_up_together_or_not_at_all`.

**Cost.** None.
