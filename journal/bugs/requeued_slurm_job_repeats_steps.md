# requeued_slurm_job_repeats_steps

**Found by** a model, following the manual's job scripts.

**How it showed.** The second job of the chain in docs/slurm.md lost its script's host, and was requeued as that page says. With no error, analysis
had the steps 0 to 8, then 3, 4 and 5 again, and then 12 to 14. Nobody heard of 9 to 11.

**Cause.** A requeued job has the same argument, so it imports the first job's export again. The file `next-step` is of the dead start, so the rewind
lies past the stream's end, and tells nobody. Only the recipe in docs/recipes.md [marked a folder as
used](carry_recipe_repeats_steps_after_killed_job.md).

**Fix.** The script marks its starting point as used before it starts the model and analysis, and fails if that is marked already. A first job has a
mark too, since its second start would skip the unread steps. A job that dies during its import can still be requeued.

**Test.** `test_requeued_slurm_job_repeats_steps`.

**Cost.** A requeued job stops until someone has chosen where to go on. A new chain in the same folder must remove `first-job.used`.
