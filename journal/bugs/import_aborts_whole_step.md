# import_aborts_whole_step

**Found by** a model, testing backup and upgrade.

**How it showed.** A repeat with `--skip-gaps` aborted a step that was whole in the cluster, because one of its files had gone since.

**Cause.** A repeat read every file again, and aborted without asking whether the step was unfinished.

**Fix.** The conditional abort of `import_aborts_kept_steps`. A repeat also reads no chunk of a step that is complete.

**Test.** `test_import_aborts_whole_step` in tests/bugs/export.

**Cost.** None.
