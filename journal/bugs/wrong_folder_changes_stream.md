# wrong_folder_changes_stream

**Found by** a model, while it fixed [failed_import_fails_later_exports](failed_import_fails_later_exports.md).

**How it showed.** An import of another run's folder exited with 1, and put nothing. But the stream had gained that run's subscribers, which then held its
steps for ever, and their progress.

**Cause.** The record goes in before the first step, and only that step met the conflict.

**Fix.** The importer first looks whether the stream has used that step's number for another step. If so, it leaves the record out, and does not close the
stream. With `--skip-gaps` the later steps are wanted, so the record is too. A folder whose first number is free cannot be told from the right one.

**Test.** `test_wrong_folder_changes_stream`.
