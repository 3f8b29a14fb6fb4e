# undone_rewind_still_voids_export

**Found by** a model, testing the fixes.

**How it showed.** After a restore had undone a rewind, the next job's archive still released the export's steps
unsaved.

**Cause.** The restore cleared the stream's note, and not the export's.

**Fix.** Archiving one of the export's discarded steps clears that too.

**Test.** `test_undone_rewind_still_voids_export`.

**Cost.** None.
