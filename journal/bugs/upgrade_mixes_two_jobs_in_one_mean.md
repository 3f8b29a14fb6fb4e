# upgrade_mixes_two_jobs_in_one_mean

**Found by** a model, trying a lead on the rules of migration.

**How it showed.** A job on nodes of 0.4.0 went on from an earlier checkpoint, and its first steps were freed before the archive had subscribed. The
nodes were upgraded in place. With `--replace`, the archive then cut at the first step that it got, so two of the earlier job's steps stayed in the
mean, as they did [before the upgrade](replace_mixes_two_jobs_in_one_mean.md).

**Cause.** The archive cuts where the stream's writers began, which 0.4.0 did not note.

**Fix.** A rule of migration takes the lowest step for that, in each stream that shows no trace of an import or a loss. A folder that had followed the
stream under 0.4.0 has no rows in doubt, so nothing is cut there.

**Test.** `test_upgrade_mixes_two_jobs_in_one_mean` and `test_upgrade_replaces_no_rows_of_the_same_job`.

**Cost.** An import into a stream that a writer had already used leaves no trace once its steps are freed. An archive that first meets that stream
after the upgrade takes them for a restart, and asks for `--replace` if it has their numbers. A stream that had a loss, or was dormant at the upgrade,
gets no such note.
