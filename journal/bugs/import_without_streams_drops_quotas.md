# import_without_streams_drops_quotas

**Found by** a model, testing the fixes to backups.

**How it showed.** An export with no stream brought no quotas, and nothing said so.

**Cause.** Only a saved stream told the import that the folder was another cluster's.

**Fix.** Each saved quota names its cluster.

**Test.** `test_import_without_streams_drops_quotas`.

**Cost.** A field in the index.
