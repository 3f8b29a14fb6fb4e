# released_files_stop_next_job

**Found by** a model, testing the fixes to recovery.

**How it showed.** A job released every step and stopped its nodes at once. Spill files stayed, and the next job's nodes refused to start. The fix of
`failed_abort_destroys_durable_step` had brought this.

**Cause.** The files went only at the next audit after their step's end was on disk.

**Fix.** They go with the entry that says so. A node that is stopped with no step left waits while its flash is still emptying.

**Test.** `test_released_files_stop_next_job`.

**Cost.** Up to a second at such a stop.
