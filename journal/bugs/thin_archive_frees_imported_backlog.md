# thin_archive_frees_imported_backlog

**Found by** a model, testing the operator's tools.

**How it showed.** An archive with `--every` that started before an import freed the imported steps that awaited their
first reader.

**Cause.** It looked for such a backlog only as it started.

**Fix.** A new archive that subscribed itself looks at each step until the first that was not imported, and stays
unthinned so long.

**Test.** `test_thin_archive_frees_imported_backlog`.

**Cost.** One more call for each such step.
