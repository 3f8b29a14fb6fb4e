# import_after_rewind_fails

**Found by** a model, testing backup and upgrade.

**How it showed.** After the rewind that the import advises, it failed with `rewound` at a step that one consumer had released.

**Cause.** It released through a new reader of that consumer, which was owed the news.

**Fix.** Releases come with the declaration, and neither need nor use up news. Those of a step that the rewind covers are
[left out](restore_skips_discarded_steps.md).

**Test.** `test_import_after_rewind_fails` in tests/bugs/export.

**Cost.** None.
