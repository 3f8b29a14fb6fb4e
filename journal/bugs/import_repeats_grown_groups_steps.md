# import_repeats_grown_groups_steps

**Open.** **Found by** a model, testing the fix of [import_keeps_old_scripts_release](import_keeps_old_scripts_release.md).

**How it shows.** Ranks are added to a group of scripts that give no `--ranks`. An old rank releases the backlog, and a step that declares the larger group. After an export and an import it gets the backlog again, with no error. In the first cluster it would have gone on.

**Cause.** It is the cost of that fix, which stays, since a part that is never read is worse than one that is read twice. An export leaves out the releases that a restart would void, and has no way to mark them as such.

**Test.** `test_import_repeats_grown_groups_steps`, which is expected to fail.
