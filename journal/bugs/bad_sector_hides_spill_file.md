# bad_sector_hides_spill_file

**Found by** a model, from reading the code.

**How it showed.** After a restart, one sector that gave an I/O error hid every record of its file.

**Cause.** A file was taken back in one read, or not at all.

**Fix.** After a failed read it is read page by page, once. The records that verify are taken back. The rest stay in doubt, and
the file is kept and tried again.

**Test.** `BadDevice.ABadSectorHidesOnlyItsOwnRecordFromARestart`.

**Cost.** A file that never reads whole is not deleted while the node runs.
