# restore_revives_aborted_step

**Found by** a model, testing the operator's tools.

**How it showed.** A step with bad values was aborted after the backup. A restore brought it back.

**Cause.** The restore sent a plain rewind, which forgets how steps ended, and also ends retirements.

**Fix.** A restore's rewind has a kind of its own, and keeps both. The import skips the aborted step.

**Elsewhere.** The aborted number stays in use, which two other checks took for the trace of a writer.
`OutlastedRestore` tells them.

**Test.** `test_restore_revives_aborted_step`.

**Cost.** None.
