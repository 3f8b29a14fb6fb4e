# keep_open_leaves_dormant_streams_closed

**Found by** a model, testing the fixes to restores and imports.

**How it showed.** After `import --keep-open`, the readers of an ensemble's dormant members got `end_of_stream` before
their model began.

**Cause.** A regression of `export_forgets_finished_members`. The new way in for dormant streams ignored the option.

**Fix.** The import opens their records before it sends them.

**Test.** `test_keep_open_leaves_dormant_streams_closed`.

**Cost.** A repeat with the option does not open those that an import without it has closed.
