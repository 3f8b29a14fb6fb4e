# operators_release_fences_retrying_reader

**Found by** a model, testing these fixes.

**How it showed.** An operator released the step on which a Python loop kept failing, and that reader was fenced. `new_loop_fences_its_own_reader` is the same with a helper's release. No release had this.

**Cause.** A step that a reader puts back was no longer among those that it could account for.

**Fix.** It still counts as the reader's own.

**Cost.** A reader is not told if another takes just the step that it has put back.

**Tests.** `test_operators_release_fences_retrying_reader`.
