# moved_flash_leaks_spill_files

**Found by** a model, following other testers' leads.

**How it showed.** Steps were released while the flash folder was moved away. Their 240 MiB of spill files stayed for good.

**Cause.** Files were unlinked by path, and a path that led nowhere counted as success.

**Fix.** They are unlinked through the folder's descriptor when the path leads nowhere.

**Tests.** `test_moved_flash_leaks_spill_files`.

**Cost.** None.
