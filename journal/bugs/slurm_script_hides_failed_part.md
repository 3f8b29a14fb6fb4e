# slurm_script_hides_failed_part

**Found by** a model, reading the manual.

**How it showed.** The manual's job went on after an import of which one part had exited with 1, and the others with 3.

**Cause.** The script excused 3, and `srun` gives only the highest code of its tasks.

**Fix.** Each task excuses its own 3.

**Test.** `test_slurm_script_hides_failed_part`, with stand-ins for `srun` and `sluice`.

**Cost.** None.
