# imported_quota_refuses_same_model

**Found by** a model, testing the operator's tools.

**How it showed.** After a move from six nodes to three, the unchanged model got `too_large` from a quota that nobody
had set there.

**Cause.** The fix for `import_drops_quotas_in_silence` copied the bytes of a quota, which count parity.

**Fix.** The export says what a MiB took, and the import raises the quota in proportion. It never lowers one.

**Test.** `test_imported_quota_refuses_same_model`.

**Cost.** None.
