# imported_step_resets_fixed_arrays

**Found by** a model, testing 0.6.0.

**How it showed.** A rewind just before an export was forgotten, and an earlier attempt's grid could be taken for the present one.

**Cause.** The last imported step replaced `Stream::fixed`, under the import's epoch.

**Fix.** An imported step counts for the attempt that it was put in, and replaces only the record of an earlier attempt. Exports of 0.6.0, which have no such record, still learn it so.

**Test.** `test_imported_step_resets_fixed_arrays`.

**Cost.** None.
