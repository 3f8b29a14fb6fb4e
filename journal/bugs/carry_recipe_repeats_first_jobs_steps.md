# carry_recipe_repeats_first_jobs_steps

**Found by** a model, following up leads.

**How it showed.** In a chain of three jobs, the second export was refused, and the third job got the first job's steps
again.

**Cause.** The recipe used one folder for every job, and an export's folder belongs to one cluster.

**Fix.** Each export goes to a folder that is named by its time, and the import takes the newest. Job ids would repeat
after a requeue.

**Test.** `test_carry_recipe_repeats_first_jobs_steps` runs the manual's lines.

**Cost.** Old folders stay until the user deletes them.
