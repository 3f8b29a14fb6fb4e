# requeued_job_leaves_out_good_steps

**Fixed. It freed steps unsaved.** No release had it.

**Found by** a model, testing the [archive's new rules](../archive-rows-that-stand.md).

**How it shows.** An archive followed a rewind that an export had brought, and its job died before the steps came. The next job's archive left them out as
discarded.

**Cause.** Every rewind was noted against every export, also against the one whose steps came after it.

**Fix.** The rewinds that an export brings are not noted against it.

**The price.** None.

**Tests.** `tests/bugs/archive/test_requeued_job_leaves_out_good_steps.py`.
