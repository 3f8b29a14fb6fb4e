# export_hides_unfinished_restore

**Found by** a model, testing the fixes of export.

**How it showed.** A restore stopped half-way, and an export to the same folder exited with 0. The next job's reader got
steps 0, 1, 2 and 6.

**Cause.** The check for an unfinished import was content that the folder had the one declared step. The later ones had
been set apart as rewound.

**Fix.** Those count too, so the export exits with 1.

**Test.** `test_export_hides_unfinished_restore`.

**Cost.** None.
