# next_job_takes_the_last_records_step

**Found by** a model that tested 0.6.0.

**How it showed.** A killed model's last record was archived. The next job took its step, and with `--replace` removed it.

**Cause.** A note counted as saved only if another followed, and a new cluster's silence dropped it.

**Fix.** The archive's log is asked. With no archive to ask, a later file leaves that number unused. See [the design](../netcdf-notes.md#where-a-leg-starts).

**Test.** [test_next_job_takes_the_last_records_step.py](../../tests/bugs/netcdf/test_next_job_takes_the_last_records_step.py).

**Cost.** A leg reads the archive's log.
