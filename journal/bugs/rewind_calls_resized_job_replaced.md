# rewind_calls_resized_job_replaced

**Fixed.** **Found by** a model, testing the operator's tools.

**How it showed.** The only steps of a group's new size were rewound, and the stream was closed. The job that had read everything got `conflict` in
place of the end, and one of the old size got the end.

**Cause.** `CheckNotReplaced` went by the size of the steps that were left.

**Fix.** It now has the rule by which a job may take news: its size read last, or was declared last. The steps decide only if no job is known to have read.

**Test.** `test_rewind_calls_resized_job_replaced`.

**Cost.** None.
