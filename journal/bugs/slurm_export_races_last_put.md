# slurm_export_races_last_put

**Found by** a model, reading the manual.

**How it showed.** At the time limit, the manual's job script exported while the model was still putting, and lost its
last step.

**Cause.** The signal ends the shell's `wait` for the model at once.

**Fix.** The script waits again.

**Test.** `test_slurm_export_races_last_put`.

**Cost.** None.
