# join_mixes_two_jobs_steps

**Fixed.** **Found by** a model, by reading the code.

**How it showed.** A join showed one job's rows 5 to 9 before the next job's 10 and 11, though that job had put 5 to 9 anew.

**Cause.** Only live steps were compared with the archive.

**Fix.** A join is refused if a model has put a step at or before the last row that is not known to be this stream's, or if an
imported stream was rewound there. [The reasons](../whole-rows-and-joins.md) have a page.

**Tests.** `tests/bugs/datasets/test_join_mixes_two_jobs_steps.py`.
