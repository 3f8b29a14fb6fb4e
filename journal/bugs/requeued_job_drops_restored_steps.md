# requeued_job_drops_restored_steps

**Found by** a model, testing the operator's tools.

**How it showed.** In a requeued job, the archive released restored steps unsaved, as older than the folder.

**Cause.** What the log knew of the export that began the stream was applied to every imported step.

**Fix.** It applies only to that export's own steps, and a restore ends it.

**Test.** `test_requeued_job_drops_restored_steps`.

**Cost.** None.
