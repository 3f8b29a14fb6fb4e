# next_job_overwrites_export

**Found by** a model, trying other projects' bug reports.

**How it showed.** Two jobs started from one `sluice init` file, and the second one's export replaced the first one's unread step.

**Cause.** Both had the same cluster id, so another fingerprint passed for a rewind.

**Fix.** The index and the receipts name the founding too. A stream of another founding is refused, and the other streams are saved.

**Test.** `test_next_job_overwrites_export` in tests/bugs/export.

**Cost.** None.
