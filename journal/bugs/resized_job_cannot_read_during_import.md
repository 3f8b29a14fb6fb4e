# resized_job_cannot_read_during_import

**Found by** a model, testing release 0.6.0.

**How it showed.** A job of the size that the model declared last cannot read a backlog while it is being imported. The model declared 2 ranks of
analysis for steps 0 to 15, and 3 for steps 16 to 19, and nobody has read yet. In that cluster a job of 3 takes over all 20 steps. The next cluster is
smaller, so the job of 3 runs beside the import. Right: each rank gets all 20 steps, and the import exits with 0. Got: each rank gets `conflict`,
"group 'analysis' has 2 ranks for stream 's' step 0, so a job of 3 cannot read or release it ... the size that was declared last, which is now
ranks=2". It lasts until step 16 has been imported. If there is no room for that, it lasts however often they call again, and the import exits with
75.

**Cause.** PresentRanks in src/core/steps/group_ranks.cpp takes the group's size from the newest step that is in the cluster, which during an import
is an old one. The imported record has the true size, in `latest_ranks`, but DealToJob does not ask it.

**Fix.** **Open.** The rule that its finder proposes: while steps come by import, what is said of the stream's newest step comes from its record.
Nothing was tried.

**Test.** `test_resized_job_cannot_read_during_import`, which is expected to fail.

**Cost.** None.
