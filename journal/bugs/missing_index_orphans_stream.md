# missing_index_orphans_stream

**Found by** a model, testing the fix of [export_cannot_mend_index](export_cannot_mend_index.md).

**How it showed.** With the index missing, and a stream in the folder that the cluster lacks, the export exited with 0 where the manual said 1.

**Cause.** The manual said too much. That stream's files are left alone, and with no index no import could read them before either.

**Fix.** The manual says which steps are meant.

**Test.** None.

**Cost.** None.
