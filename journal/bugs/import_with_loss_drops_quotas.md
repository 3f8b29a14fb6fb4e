# import_with_loss_drops_quotas

**Found by** a model, testing the operator's tools.

**How it showed.** An import with `--skip-gaps` passed a step that was gone, and put all the others. It left the stream's quota out, "since steps are
still to be imported", and so did every repeat.

**Cause.** `Importer::Run` counted an import as final only if it succeeded, or had left out only unfinished steps.

**Fix.** It is final too if no stream was refused, stopped at a gap, or left rewound steps out.

**Test.** `test_import_with_loss_drops_quotas`.

**Cost.** A step that was skipped, and is imported after all, meets the quota.
