# next_job_shifts_every_period

**Fixed. It gave means of the wrong steps.** It was also reported as `replace_of_first_step_shifts_periods`.

**Found by** a model, testing the archive.

**How it shows.** Once `--replace` had emptied the log, every later day ran from noon to noon.

**Cause.** The start of the periods was worked out anew from the next job's stream.

**Fix.** The catalog keeps it, unless a stream has an earlier step. See [Which rows of an archive stand](../archive-rows-that-stand.md).

**The price.** None.

**Tests.** `tests/bugs/archive/test_next_job_shifts_every_period.py` and `tests/bugs/archive/test_replace_of_first_step_shifts_periods.py`.
