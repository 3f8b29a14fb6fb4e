# archive_told_of_released_step

**Found by** a model, testing release 0.6.0.

**How it showed.** After a reboot, an archive that has every step of a closed stream exits with 6, "lost from step 0". The steps that were lost were
waiting only for another group. The archive had released them all.

**Cause.** `SalvageRecord` in src/core/streams/doubt.cpp notes one first step in doubt for all groups, and `NoteUnknownProgress` forgets how far each
had come, though the disks had those releases.

**Fix.** **Open.** The rule that its finder proposes: a group is told from the first step that it had not released, and not at all if there is none.
Nothing was tried.

**Test.** `test_archive_told_of_released_step`, which is expected to fail.

**Cost.** None.
