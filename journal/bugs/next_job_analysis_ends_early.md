# next_job_analysis_ends_early

**Found by** a model, testing the operator's tools on Slurm.

**How it showed.** In the manual's chain of jobs, the second analysis got the first model's end of stream, and exited with 0.

**Cause.** The import closed the stream, as it had been, before the next model opened it.

**Fix.** `import --keep-open`, which the recipe now gives. Closing stays the default, since an analysis with no model needs the end.

**Test.** `test_next_job_analysis_ends_early` in tests/bugs/export.

**Cost.** Job scripts need the option.
