# export_drafts_fill_disk

**Found by** a model, testing backup and upgrade.

**How it showed.** The draft of a step that did not fit kept the whole disk, also from later exports.

**Cause.** Drafts were deleted only if no step had failed.

**Fix.** Part 0 deletes those of steps that are gone as it starts, and a step's own when the disk refuses it.

**Test.** `test_export_drafts_fill_disk` in tests/bugs/export.

**Cost.** Such a step starts from nothing at the next try.
