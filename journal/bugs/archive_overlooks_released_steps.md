# archive_overlooks_released_steps

**Fixed.** **Found by** a model, by reading [an earlier fix](restarted_archive_calls_steps_missed.md).

**How it showed.** Another program released a step for the archive's group, and the archive exited with 0. That took `--arrays` while it was down, or a declared group and over 1,000 later steps.
A plain restart of the nodes did not show it in the test, since they rebuild their history from the log.

**Cause.** Nothing recorded who had released a step. The archive inferred that from its rows, the group's progress, and the nodes' history.

**Fix.** An archive's release names its folder. Each group's record has the steps that its last archive released, and those that anyone else or a retirement did. A release for another folder makes the first kind into the second.
The record survives restarts, and goes into exports. The archive no longer asks the history.

| Option | Verdict |
|---|---|
| The archive syncs its log before it releases a step that leaves no row | Not built. It costs a sync, and does nothing for declared groups |
| Take the folder from the group's claim | Not built. A displaced archive's late release would count for its successor |
| One set of all released steps | Not built. It must be bounded, and closed gaps would fail a sound archive |
| **Two sets** | Chosen. Each has 16 runs at most. The archive's own forgets its oldest, and the other closes its oldest gaps. So neither fails an archive that has missed nothing, and only the older steps of another archive can go unnamed |

**Left.** Releases from before an upgrade to 0.6.0 are not recorded, so the old inference stays beside it.

**Found by running its neighbours on 0.5.0 too.** A folder that took over, and stopped before its first row, failed in its next run for the steps of the folder before. 0.5.0 exited with 0.
A gap that `--accept-missed-before` had accepted came back likewise, since each run looks again at all that follows the last row. The log now keeps how far gaps were accepted, until a rewind or another stream.
It keeps the gap's end and not the option's number, so that a large number hides no later gap. Moved folders, imports, aborts and steps with no row gave the same in both releases.

**Tests.** `test_archive_overlooks_released_steps.py`.
