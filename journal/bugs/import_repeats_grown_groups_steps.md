# import_repeats_grown_groups_steps

**Fixed.** **Found by** a model, testing the fix of [import_keeps_old_scripts_release](import_keeps_old_scripts_release.md).

**How it shows.** Ranks are added to a group of scripts that give no `--ranks`. An old rank releases the backlog, and a step that declares the larger group. After an export and an import it gets the backlog again, with no error. In the first cluster it would have gone on.

**Cause.** It was the cost of that fix, since a part that is never read is worse than one that is read twice. An export leaves out the releases that a restart would void, and has no way to mark them as such.

**Fix.** [Readers say their size](../readers-sizes.md), so no release is in doubt, and an export has them all, with the size that they count in.

**Tests.** `test_import_repeats_grown_groups_steps`, whose script now gives `--ranks`.
