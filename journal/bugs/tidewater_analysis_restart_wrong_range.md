# tidewater_analysis_restart_wrong_range

**Found by** a model, using the manual as a new user would.

**How it showed.** The example's analysis, killed and started again, reported the range of only the later steps, and
exited with 0.

**Cause.** It released each step while the sums were only in its memory.

**Fix.** It saves and syncs its sums, with the number and attempt of their last step, before each release. It refuses to
go on without them.

**Test.** `test_tidewater_analysis_restart_wrong_range`.

**Cost.** One small file is synced for each rank and step.
