# rewind_calls_resized_job_replaced

**Found by** a model, testing the operator's tools.

**How it showed.** The only steps of a group's new size were rewound, and the stream was closed. The job that had read everything got `conflict` in
place of the end.

**Cause.** `CheckNotReplaced` goes by the size of the steps that are left.

**Fix.** **Open.** Nothing was tried.

**Test.** `test_rewind_calls_resized_job_replaced`, which is expected to fail.

**Cost.** None.
