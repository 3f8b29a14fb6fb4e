# replace_refuses_step_the_folder_lacks

**Fixed. It stalled the model.**

**Found by** a model, testing the archive.

**How it shows.** The next job restarted at a step that had been aborted, and the archive refused it as out of order.

**Cause.** The order was checked before `--replace` was considered.

**Fix.** Rows are replaced from the new model's first step, whether or not the log has that number. See [Which rows of an archive
stand](../archive-rows-that-stand.md).

**The price.** None.

**Tests.** `tests/bugs/archive/test_replace_refuses_step_the_folder_lacks.py`.
