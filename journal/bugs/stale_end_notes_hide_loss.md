# stale_end_notes_hide_loss

**Found by** a model, testing the operator's commands.

**How it showed.** The cluster file's disk was full when the nodes started after a clean stop. After a wipe their notes still said that they had ended empty, and a lost step was skipped in silence.

**Cause.** A note was withdrawn by writing another, and the failure was ignored.

**Fix.** It is unlinked, and does not count in a folder where it could not have been.

**Test.** `test_stale_end_notes_hide_loss`.

**Cost.** None.
