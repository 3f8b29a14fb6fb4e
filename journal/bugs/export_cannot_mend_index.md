# export_cannot_mend_index

**Found by** a model, testing export.

**How it showed.** With the folder's own `.sluice.json` cut short or missing, a repeated export saved nothing, although the cluster had every step.

**Cause.** Only that file says which cluster a stream's folder is from.

**Fix.** A stream's folder is taken if the cluster has every step in it, by fingerprint. A damaged index is replaced only if that holds for the whole folder, since it may be all that says what another stream's steps are, and a person may be able to mend it. Recording the cluster in each step would not have been enough: the index also says which steps were lost and which released.

**Test.** `test_export_cannot_mend_index` in tests/bugs/export, with the refusal.

**Cost.** A folder that also has released steps is still refused. Nothing shows that those are not the only copy.
