# import_aborts_kept_steps

**Found by** a model, testing backup and upgrade.

**How it showed.** After a reboot, `import --skip-gaps` aborted nine of nine steps that the cluster had kept on flash, and that were in no export.

**Cause.** The import aborted a step on any `data_lost`, which it took for a damaged file. A salvaged cluster gives the same code to a declaration.

**Fix.** An import has an abort of its own, which the ledger applies only to an unfinished step that an import declared with that fingerprint. A
stream that the cluster itself has in doubt is refused before any step. See [the design](../stream-records.md).

**Test.** `test_import_aborts_kept_steps` in tests/bugs/export.

**Cost.** None.
