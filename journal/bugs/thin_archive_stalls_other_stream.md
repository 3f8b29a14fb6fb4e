# thin_archive_stalls_other_stream

**Found by** a model, testing the operator's tools.

**How it showed.** With `--every 24`, the held steps 1 to 23 left no room for the model's other stream, and it never
came to step 24.

**Cause.** They yielded only to a waiting step of their own stream.

**Fix.** They yield to any step that waits for memory.

**Test.** `test_thin_archive_stalls_other_stream`.

**Cost.** Another job's wait also freed the steps before a mistyped multiple, until those were [saved first](mistyped_every_frees_first_steps.md).
