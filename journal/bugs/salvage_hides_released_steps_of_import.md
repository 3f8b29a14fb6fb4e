# salvage_hides_released_steps_of_import

**Found by** a model, testing the fixes to backups.

**How it showed.** In the next job, a restore after a reboot said that the folder lacked a released step that it had.

**Cause.** After a salvage, the stream's image no longer said which export had begun it.

**Fix.** The image names that export in either case, and `Lineage::BeganIn` serves all who ask. A folder without
receipts thus also keeps its lineage across a salvage.

**Test.** `test_salvage_hides_released_steps_of_import`.

**Cost.** A field in the image.
