# wait_for_copy_blames_other_ranks

**Found by** a model, testing these fixes.

**How it showed.** A rank waited in `wait_copied` for a put to a full stream, and the ranks that waited for it were called late. No release had this.

**Cause.** Only `Wait` and `Done` [counted as waiting](unawaited_put_hides_hung_rank.md).

**Fix.** So does `WaitCopied`, until it has its copy.

**Cost.** None.

**Tests.** `test_wait_for_copy_blames_other_ranks`.
