# unfinished_step_leaves_import_open

**Found by** a model, testing the operator's tools.

**How it showed.** A closed stream's last step was half filled. After the import, its readers waited for ever.

**Cause.** The import stopped at that step as at a gap, and so never closed the stream.

**Fix.** Unfinished steps that no saved step follows are no gap. The import still exits with 3.

**Test.** `test_unfinished_step_leaves_import_open`.

**Cost.** Readers in the new cluster get the end, and not `incomplete`, since unfinished steps do not move.
