# k18_read_only_import_false_gaps

**Found by** a model, reproducing the known issues.

**How it showed.** An import from a read-only folder, repeated after its steps were read, called them gaps and advised a rewind.

**Cause.** Only a file in the folder told a repeat from another step of that number.

**Fix.** The stream's record notes how far the export that began it has been imported with no gap. One number is enough because an import goes in order. The highest imported step alone would have passed off a gap as imported.

**Test.** `test_k18_read_only_import_false_gaps` in tests/bugs/export.

**Cost.** One more command for each imported step. An export of 0.2.0 has no identity, and still depends on its files.
