# mistyped_rewind_mixes_two_runs

**Found by** a model, following the manual.

**How it showed.** A model crashed within a step, and the rewind named the wrong stream. The new launch had other values. Its rank 1 got `conflict`, but its rank 0 finished the step, and readers got half of each run.

**Cause.** Any run could finish the step of one that had died.

**Fix.** Once a second named run comes to a step, the ledger notes which puts and seals each run has made or repeated. The step opens only when one run has them all. [The design](../one-owner-and-one-run.md#finishing-another-runs-step) has the other options.

**Cost.** A rank that is restarted alone under a new `$SLUICE_RUN` no longer finishes its step, until it is run again under the old one.

**Tests.** `test_mistyped_rewind_mixes_two_runs`, `test_two_scripts_mix_in_one_step` and `SecondRun.*`.
