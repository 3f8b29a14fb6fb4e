# export_part_skips_mending

**Found by** a model, testing backup and upgrade.

**How it showed.** Part 0 of a repeat exited with 0 while a chunk in a lost part's share was missing.

**Cause.** Parts reported only on drafts. For a step that was saved before, each trusted the manifest.

**Fix.** Each part leaves word that it has checked its share. Part 0 deletes old word as it starts, checks a silent part's share itself, and then
touches the manifest. A part that sees no such stamp checks the whole step. Part 0 also reads the files behind a report that an earlier run may have
left.

**Test.** `test_export_part_skips_mending` in tests/bugs/export. Also `test_a_draft_that_has_rotted_is_not_published`.

**Cost.** A part that starts after part 0 has finished waits 3 s, and then checks every step itself.
