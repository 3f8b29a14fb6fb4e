# archive_takes_newer_export_for_older

**Found by** a model, testing the operator's tools.

**How it showed.** The archive released a later job's imported steps unsaved.

**Cause.** It took an export with a lower attempt for an older one. But each stream that was not imported counts from 0.

**Fix.** That guess is deleted. Where an imported step differs from its row, and the folder has not met its export, the
archive refuses.

**Test.** `test_archive_takes_newer_export_for_older`.

**Cost.** A backup that really is older now stops the archive, until its steps are released by hand.
