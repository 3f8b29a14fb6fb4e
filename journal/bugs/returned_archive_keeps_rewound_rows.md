# returned_archive_keeps_rewound_rows

**Fixed.**

**Found by** a model, testing the archive.

**How it shows.** A move was given up after the archive had run in the new cluster. Back in the old one, a rewind to a step from before the move left
that step's rows in the store, as an earlier run's. They go only if the model puts those steps again, and the archive has `--replace`.

**Cause.** A log that enters a stream with no import counts all its rows as an earlier run's, even if it
[returns](archive_cannot_return_to_its_cluster.md).

**Fix.** The log remembers each stream that it has left, and where its rows are. See [No wrong row stands](../masked-rows.md).

**Test.** `test_returned_archive_keeps_rewound_rows` and `test_rewind_finds_its_rows_after_visits_to_other_clusters`.
